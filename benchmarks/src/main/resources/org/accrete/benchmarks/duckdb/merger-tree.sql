-- include parts/galaxies
-- include parts/main-branches
CREATE OR REPLACE TABLE merger_tree AS
SELECT root, id, descendant, snapshot, mass, (root = id OR progenitor IS NOT NULL)::BIGINT
FROM progenitors LEFT JOIN main_progenitor ON progenitor = id
