-- include parts/galaxies
-- include parts/main-branches
CREATE OR REPLACE TABLE formation AS
WITH step AS (
  SELECT root, snapshot AS s0, mass AS m0, lag(snapshot) OVER life AS s1, lag(mass) OVER life AS m1,
    first_value(mass) OVER life * 0.5::DOUBLE AS m
  FROM branch
  WINDOW life AS (PARTITION BY root ORDER BY snapshot DESC)),
crossing AS (
  SELECT root, max(s0) AS s0, arg_max(s1, s0) AS s1, arg_max((m - m0) / (m1 - m0), s0) AS part
  FROM step WHERE m0 <= m AND m < m1
  GROUP BY root)
SELECT root, a0.factor + part * (a1.factor - a0.factor) AS factor
FROM crossing JOIN scale a0 ON a0.snapshot = s0 JOIN scale a1 ON a1.snapshot = s1
