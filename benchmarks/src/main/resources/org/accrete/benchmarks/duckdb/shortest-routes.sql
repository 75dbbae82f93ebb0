-- include shortest-paths
CREATE OR REPLACE TABLE tight AS
SELECT "from", "to" FROM edge JOIN distance near ON near.vertex = "from" JOIN distance far ON far.vertex = "to"
WHERE near.length + weight = far.length;

CREATE OR REPLACE TABLE previous AS
WITH RECURSIVE found(vertex, hops, before) USING KEY (vertex) AS (
    SELECT DISTINCT vertex, 0::BIGINT, NULL::BIGINT FROM source
  UNION ALL
    SELECT "to", min(found.hops) + 1, min("from")
    FROM found JOIN tight ON "from" = found.vertex ANTI JOIN recurring.found AS known ON known.vertex = "to"
    GROUP BY "to")
FROM found JOIN distance USING (vertex);

CREATE OR REPLACE TABLE route AS
WITH RECURSIVE back(target, hops, vertex, length, before) AS (
    SELECT vertex, hops, vertex, length, before FROM previous SEMI JOIN target USING (vertex)
  UNION ALL
    SELECT target, previous.hops, previous.vertex, previous.length, previous.before
    FROM back JOIN previous ON previous.vertex = back.before)
SELECT target, hops, vertex, length FROM back
