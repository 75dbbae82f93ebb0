CREATE OR REPLACE TABLE loss AS
SELECT id, count(*) FROM member m JOIN halo h ON id = m.halo
WHERE m.snapshot = 50 AND NOT EXISTS (
  FROM member n WHERE n.particle = m.particle AND n.snapshot = 51 AND n.halo = descendant) GROUP BY ALL;
