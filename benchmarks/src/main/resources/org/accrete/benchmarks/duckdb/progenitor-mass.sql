CREATE OR REPLACE TABLE growth AS
WITH RECURSIVE past(galaxy, snapshot, id, mass) AS (
  SELECT g.halo, snapshot, id, mass FROM galaxy g JOIN halo h ON descendant = g.halo
  UNION ALL
  SELECT galaxy, h.snapshot, h.id, h.mass FROM past p JOIN halo h ON descendant = p.id)
SELECT galaxy, snapshot, sum(mass) FROM past GROUP BY ALL;
