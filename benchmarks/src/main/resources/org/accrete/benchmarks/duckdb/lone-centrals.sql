CREATE OR REPLACE TABLE dominant AS
WITH late AS (SELECT id, host, vmax FROM halo JOIN velocity v ON v.halo = id WHERE snapshot >= 54)
SELECT id, mass FROM late c JOIN stellar s ON s.halo = id
WHERE id = host AND vmax >= 270 AND NOT EXISTS (FROM late o WHERE o.host = c.id AND o.vmax > c.vmax);
