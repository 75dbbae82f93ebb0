CREATE OR REPLACE TABLE formed AS
SELECT snapshot, coalesce(a, 0), coalesce(b, 0) FROM scale LEFT JOIN (
  SELECT s.snapshot, sum(s.mass) FILTER (c.id IS NOT NULL) AS a, sum(s.mass) FILTER (c.id IS NULL) AS b
  FROM star s JOIN member m USING (particle, snapshot)
  LEFT JOIN (SELECT id FROM halo WHERE id = host) c ON c.id = m.halo GROUP BY ALL) USING (snapshot);
