CREATE OR REPLACE TABLE progenitors AS
WITH RECURSIVE down AS (
    SELECT id AS root, halo.* FROM halo SEMI JOIN traced ON traced.halo = id
  UNION ALL
    SELECT root, halo.* FROM down JOIN halo ON halo.descendant = down.id)
FROM down
