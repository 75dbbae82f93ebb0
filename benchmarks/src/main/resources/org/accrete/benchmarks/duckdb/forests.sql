-- Each tree is first reduced to its root, so that labels need only cross from tree to tree.
CREATE OR REPLACE TABLE rooted AS
WITH RECURSIVE down(root, id, host) AS (
    SELECT id, id, host FROM halo WHERE descendant = -1
  UNION ALL
    SELECT root, halo.id, halo.host FROM down JOIN halo ON halo.descendant = down.id)
FROM down;

CREATE OR REPLACE TABLE edge AS
SELECT DISTINCT guest.root AS "from", host.root AS "to"
FROM rooted guest JOIN rooted host ON host.id = guest.host
WHERE guest.root <> host.root;
-- include components
CREATE OR REPLACE TABLE forest AS
WITH labelled AS (SELECT id, coalesce(label, root) AS label FROM rooted LEFT JOIN component ON vertex = root)
SELECT id, least FROM labelled JOIN (SELECT label, min(id) AS least FROM labelled GROUP BY label) USING (label)
