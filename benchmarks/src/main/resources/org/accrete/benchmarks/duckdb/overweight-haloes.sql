CREATE OR REPLACE TABLE overweight AS
SELECT id, s.mass FROM halo h JOIN (SELECT snapshot, avg(mass) AS a FROM halo GROUP BY ALL) USING (snapshot)
JOIN stellar s ON s.halo = id WHERE h.mass > 1.65 * a;
