CREATE OR REPLACE TABLE heaviest AS
SELECT snapshot, id, vmax FROM halo
JOIN (SELECT snapshot, max(mass) AS mass FROM halo GROUP BY ALL) USING (snapshot, mass)
JOIN velocity v ON v.halo = id;
