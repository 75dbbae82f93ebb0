CREATE OR REPLACE TABLE height AS
WITH RECURSIVE best(vertex, length) USING KEY (vertex) AS (
    SELECT DISTINCT "to", 0::BIGINT FROM edge WHERE "to" NOT IN (SELECT "from" FROM edge)
  UNION ALL
    SELECT offer.vertex, offer.length
    FROM (
      SELECT edge."from" AS vertex, max(best.length + edge.weight) AS length
      FROM best JOIN edge ON edge."to" = best.vertex
      GROUP BY ALL) AS offer
    LEFT JOIN recurring.best AS known USING (vertex)
    WHERE known.vertex IS NULL OR offer.length > known.length)
FROM best
