-- include parts/galaxies
-- include parts/trees
CREATE OR REPLACE TABLE progenitor AS SELECT root, id FROM progenitors;

CREATE OR REPLACE TABLE final_descendant AS
WITH RECURSIVE up AS (
    SELECT root, id, descendant FROM progenitors WHERE root = id
  UNION ALL
    SELECT root, halo.id, halo.descendant FROM up JOIN halo ON halo.id = up.descendant)
SELECT root, id FROM up WHERE descendant = -1
