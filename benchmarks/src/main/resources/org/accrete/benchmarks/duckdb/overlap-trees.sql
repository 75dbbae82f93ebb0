CREATE OR REPLACE TABLE descendant AS
SELECT earlier, arg_min(later, (-overlap, later)) AS later
FROM (
  SELECT a.halo AS earlier, b.halo AS later, count(*) AS overlap
  FROM member a JOIN member b ON b.particle = a.particle AND b.snapshot = a.snapshot + 1
  GROUP BY ALL)
GROUP BY ALL;
-- include parts/linked-catalogue
