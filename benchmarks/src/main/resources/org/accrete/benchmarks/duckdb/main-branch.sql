-- include parts/galaxies
-- include parts/main-branches
CREATE OR REPLACE TABLE main_branch AS SELECT root, id, snapshot, mass FROM branch
