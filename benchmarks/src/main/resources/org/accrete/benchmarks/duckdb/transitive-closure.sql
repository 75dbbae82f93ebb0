-- Linear, as anyone would write it in SQL, which joins less than the non-linear rules do.
CREATE OR REPLACE TABLE reaches AS
WITH RECURSIVE found(x, y) AS (
    SELECT DISTINCT citing, cited FROM cites
  UNION
    SELECT x, cited FROM found JOIN cites ON citing = y)
FROM found
