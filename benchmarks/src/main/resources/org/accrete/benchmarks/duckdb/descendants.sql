CREATE OR REPLACE TABLE best AS
SELECT earlier, gap, arg_min(later, (-merit, later)) AS later
FROM (
  SELECT a.halo AS earlier, gap, b.halo AS later, fsum(1 / a.rank) AS merit
  FROM ranked a CROSS JOIN range(1, 3) AS gaps(gap)
    JOIN ranked b ON b.particle = a.particle AND b.snapshot = a.snapshot + gap
  GROUP BY ALL)
GROUP BY ALL;

CREATE OR REPLACE TABLE descendant AS
WITH next AS (FROM best WHERE gap = 1)
SELECT earlier, if(far.later IS NULL OR far.later = onward.later, next.later, far.later) AS later
FROM next FULL JOIN (FROM best WHERE gap = 2) AS far USING (earlier)
  LEFT JOIN (SELECT earlier AS through, later FROM next) AS onward ON through = next.later
