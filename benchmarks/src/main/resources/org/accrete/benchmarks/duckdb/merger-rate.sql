CREATE OR REPLACE TABLE rate AS
SELECT snapshot, coalesce(k, 0) FROM scale LEFT JOIN (
  SELECT snapshot, count(*) AS k FROM halo
  JOIN (SELECT descendant AS id FROM halo GROUP BY ALL HAVING count(*) >= 2) USING (id) GROUP BY ALL) USING (snapshot);
