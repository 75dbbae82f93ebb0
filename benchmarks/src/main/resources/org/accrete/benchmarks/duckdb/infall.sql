CREATE OR REPLACE TABLE central AS
WITH RECURSIVE satellite AS (SELECT id, host FROM halo WHERE host <> -1 AND host <> id),
  down(id, central) AS (
    SELECT id, host FROM satellite own WHERE NOT EXISTS (FROM satellite WHERE id = own.host)
  UNION ALL
    SELECT satellite.id, central FROM down JOIN satellite ON satellite.host = down.id)
FROM down;
CREATE OR REPLACE TABLE galaxy_host AS
SELECT id, central AS host FROM central SEMI JOIN galaxy ON galaxy.halo = id;
CREATE OR REPLACE VIEW traced AS SELECT halo FROM galaxy UNION SELECT host FROM galaxy_host;
-- include parts/main-branches
CREATE OR REPLACE TABLE infall AS
WITH "group" AS (SELECT root, snapshot, coalesce(central, id) AS host FROM branch LEFT JOIN central USING (id))
SELECT id, max(own.snapshot) AS snapshot
FROM galaxy_host JOIN "group" own ON own.root = id
  JOIN "group" other ON other.root = galaxy_host.host AND other.snapshot = own.snapshot
WHERE own.host <> other.host
GROUP BY id;

CREATE OR REPLACE TABLE peak AS
WITH own AS (FROM branch SEMI JOIN galaxy ON galaxy.halo = root)
SELECT root, 'mass', max(mass), arg_max(snapshot, (mass, snapshot)) FROM own GROUP BY root
UNION ALL
SELECT root, 'velocity', max(vmax), arg_max(snapshot, (vmax, snapshot))
FROM own JOIN velocity ON velocity.halo = id GROUP BY root
