CREATE OR REPLACE TABLE snapshots AS
SELECT redshift, row_number() OVER (ORDER BY redshift DESC) - 1 AS snapshot FROM (SELECT DISTINCT redshift FROM node);

CREATE OR REPLACE TABLE halo AS SELECT id, descendant, snapshot, mass, host FROM node JOIN snapshots USING (redshift);

CREATE OR REPLACE TABLE scale AS SELECT snapshot, 1 / (1 + redshift) FROM snapshots
