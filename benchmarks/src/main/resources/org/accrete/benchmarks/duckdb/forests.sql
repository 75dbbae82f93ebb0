CREATE OR REPLACE TABLE edge AS
SELECT id AS "from", if(descendant = -1, id, descendant) AS "to" FROM halo
UNION ALL SELECT id, host FROM halo WHERE host <> -1 AND host <> id;
-- include components
CREATE OR REPLACE VIEW forest AS FROM component
