-- include parts/galaxies
-- include parts/main-branches
CREATE OR REPLACE TABLE compared AS
SELECT id, snapshot, stellar.mass FROM tree JOIN stellar ON stellar.halo = id;

CREATE OR REPLACE TABLE ratios AS
WITH RECURSIVE secondary AS (
  SELECT root, branch.id AS remnant, branch.snapshot AS merged, tree.id
  FROM branch JOIN tree ON tree.descendant = branch.id ANTI JOIN main_progenitor ON progenitor = tree.id),
side(secondary, id) AS (
    SELECT DISTINCT id, id FROM secondary
  UNION ALL
    SELECT secondary, progenitor FROM side JOIN main_progenitor ON halo = id),
peak AS (
  SELECT secondary AS id, max(mass) AS mass, arg_max(snapshot, (mass, snapshot)) AS snapshot
  FROM side JOIN compared USING (id) GROUP BY secondary),
sides AS (FROM secondary JOIN peak USING (id)),
primaries AS (SELECT root, compared.* FROM branch JOIN compared USING (id))
SELECT sides.root, remnant, sides.id, sides.mass / primaries.mass AS ratio, merged
FROM sides ASOF JOIN primaries ON sides.root = primaries.root AND sides.snapshot >= primaries.snapshot
WHERE primaries.mass > 0;

CREATE OR REPLACE TABLE merger AS SELECT * EXCLUDE (merged) FROM ratios;

CREATE OR REPLACE TABLE merger_count AS
SELECT halo, count(*) FILTER (major) AS majors, count(*) FILTER (NOT major AND 0.1 <= ratio AND ratio * 0.1 <= 1) AS minors
FROM galaxy LEFT JOIN (SELECT *, 0.25 <= ratio AND ratio <= 4 AS major FROM ratios) ON root = halo
GROUP BY halo;

CREATE OR REPLACE TABLE last_major_merger AS
SELECT root, max(merged) FROM ratios WHERE 0.25 <= ratio AND ratio <= 4 GROUP BY root
