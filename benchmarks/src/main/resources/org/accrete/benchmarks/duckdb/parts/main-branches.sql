-- include parts/trees
CREATE OR REPLACE TABLE tree AS SELECT DISTINCT * EXCLUDE (root) FROM progenitors;
-- include parts/histories
CREATE OR REPLACE TABLE branch AS
WITH RECURSIVE down(root, id) AS (
    SELECT DISTINCT halo, halo FROM traced
  UNION ALL
    SELECT root, progenitor FROM down JOIN main_progenitor ON halo = id)
FROM down JOIN tree USING (id)
