CREATE OR REPLACE TABLE trend AS
SELECT trunc(vmax / 10)::BIGINT AS bin, min(s.mass), max(s.mass), sum(s.mass)
FROM halo h JOIN stellar s ON s.halo = h.id JOIN velocity v ON v.halo = h.id
WHERE snapshot = 63 GROUP BY ALL;
