CREATE OR REPLACE TABLE grid AS
SELECT trunc(mass / 1000)::BIGINT AS x, trunc(vmax / 20)::BIGINT AS y, count(*)
FROM stellar JOIN velocity USING (halo) GROUP BY ALL;
