-- include parts/galaxies
-- include parts/main-branches
CREATE OR REPLACE TABLE born AS
WITH holds AS (
  SELECT halo AS root, particle, min(star.snapshot) AS snapshot, arg_max(mass, star.snapshot) AS mass
  FROM member SEMI JOIN galaxy USING (halo) JOIN star USING (particle)
  WHERE star.snapshot <= member.snapshot
  GROUP BY ALL)
SELECT root, particle, mass, halo FROM holds LEFT JOIN member USING (particle, snapshot);

CREATE OR REPLACE TABLE fate AS
WITH RECURSIVE up AS (
    SELECT id AS start, id, descendant FROM halo WHERE id IN (SELECT halo FROM born UNION ALL FROM galaxy)
  UNION ALL
    SELECT start, halo.id, halo.descendant FROM up JOIN halo ON halo.id = up.descendant)
SELECT start, id FROM up WHERE descendant = -1;

CREATE OR REPLACE TABLE origins AS
SELECT born.root, particle, born.mass,
  CASE WHEN halo IS NULL THEN 'outside' WHEN branch.id IS NOT NULL THEN 'in situ'
    WHEN progenitors.id IS NOT NULL THEN 'completed merger'
    WHEN own.id = other.id THEN 'ongoing merger' ELSE 'flyby' END AS origin
FROM born LEFT JOIN branch ON branch.root = born.root AND branch.id = halo
  LEFT JOIN progenitors ON progenitors.root = born.root AND progenitors.id = halo
  LEFT JOIN fate own ON own.start = born.root LEFT JOIN fate other ON other.start = halo;

CREATE OR REPLACE VIEW star_origin AS SELECT * EXCLUDE (mass) FROM origins;

CREATE OR REPLACE TABLE ex_situ AS
SELECT root, coalesce(sum(mass) FILTER (origin <> 'in situ'), 0) / sum(mass)
FROM origins GROUP BY root HAVING sum(mass) > 0
