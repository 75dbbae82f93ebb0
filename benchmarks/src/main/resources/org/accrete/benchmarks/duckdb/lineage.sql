-- Matching every halo in one pass is far quicker here than scanning the members once a snapshot.
CREATE OR REPLACE TABLE progenitor AS
SELECT later, earlier
FROM (
  SELECT halo AS later, lag(halo) OVER life AS earlier, snapshot - lag(snapshot) OVER life AS gap
  FROM member
  WINDOW life AS (PARTITION BY particle ORDER BY snapshot))
WHERE gap <= 2
GROUP BY ALL
HAVING count(*) >= 10;

CREATE OR REPLACE TABLE ancestor AS
WITH RECURSIVE tree(galaxy, halo) AS (
    SELECT halo, halo FROM galaxy
  UNION
    SELECT tree.galaxy, earlier FROM tree JOIN progenitor ON later = tree.halo)
FROM tree;

CREATE OR REPLACE TABLE origin AS
WITH final AS (SELECT halo AS galaxy, particle FROM member SEMI JOIN galaxy USING (halo))
SELECT galaxy, particle, min(snapshot) AS snapshot, arg_min(halo, snapshot) AS halo
FROM member JOIN final USING (particle) JOIN ancestor USING (galaxy, halo)
GROUP BY ALL
