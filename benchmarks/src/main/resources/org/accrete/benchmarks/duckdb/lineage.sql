-- Matching every halo in one pass is far quicker here than scanning the members once a snapshot,
-- and a hash join than a window over each particle's life. Only a row with no halo just before
-- keeps its particle, and is looked up again.
CREATE OR REPLACE TEMP TABLE handed AS
SELECT
  this.halo AS later,
  previous.halo AS earlier,
  if(previous.halo IS NULL, this.particle, NULL) AS stray,
  if(previous.halo IS NULL, this.snapshot - 2, NULL) AS before_gap,
  count(*) AS particles
FROM member this
LEFT JOIN member previous ON previous.particle = this.particle AND previous.snapshot = this.snapshot - 1
GROUP BY ALL;

CREATE OR REPLACE TABLE progenitor AS
WITH over_gap AS (
  SELECT later, halo AS earlier, particles
  FROM handed JOIN member ON particle = stray AND snapshot = before_gap
  WHERE stray IS NOT NULL)
SELECT later, earlier
FROM (SELECT later, earlier, particles FROM handed WHERE stray IS NULL UNION ALL FROM over_gap)
GROUP BY ALL
HAVING sum(particles) >= 10;

CREATE OR REPLACE TABLE ancestor AS
WITH RECURSIVE tree(galaxy, halo) AS (
    SELECT halo, halo FROM galaxy
  UNION
    SELECT tree.galaxy, earlier FROM tree JOIN progenitor ON later = tree.halo)
FROM tree;

CREATE OR REPLACE TEMP TABLE final AS
SELECT halo AS galaxy, particle FROM member SEMI JOIN galaxy USING (halo);

-- The offset keeps the optimiser from joining the members with the ancestors first.
CREATE OR REPLACE TABLE origin AS
WITH lives AS (FROM member JOIN final USING (particle) OFFSET 0)
SELECT galaxy, particle, min(snapshot) AS snapshot, arg_min(halo, snapshot) AS halo
FROM lives SEMI JOIN ancestor USING (galaxy, halo)
GROUP BY ALL
