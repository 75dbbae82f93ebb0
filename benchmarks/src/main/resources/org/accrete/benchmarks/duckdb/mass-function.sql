CREATE OR REPLACE TABLE histogram AS
SELECT snapshot, trunc(mass / 500)::BIGINT AS bin, count(*) FROM halo GROUP BY ALL;
