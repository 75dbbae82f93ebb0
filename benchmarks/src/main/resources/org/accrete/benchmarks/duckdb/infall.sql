CREATE OR REPLACE TABLE galaxy_host AS
SELECT id, host FROM halo SEMI JOIN galaxy ON galaxy.halo = id WHERE host <> -1;
CREATE OR REPLACE VIEW traced AS SELECT halo FROM galaxy UNION SELECT host FROM galaxy_host;
-- include parts/main-branches
CREATE OR REPLACE TABLE infall AS
WITH "group" AS (SELECT root, snapshot, if(host = -1, id, host) AS host FROM branch)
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
