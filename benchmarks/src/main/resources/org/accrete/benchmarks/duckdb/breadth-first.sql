CREATE OR REPLACE TABLE depth AS
WITH RECURSIVE best(vertex, length) USING KEY (vertex) AS (
    SELECT DISTINCT vertex, 0::BIGINT FROM source
  UNION ALL
    SELECT offer.vertex, offer.length
    FROM (
      SELECT edge."to" AS vertex, min(best.length + 1) AS length
      FROM best JOIN edge ON edge."from" = best.vertex
      GROUP BY ALL) AS offer
    LEFT JOIN recurring.best AS known USING (vertex)
    WHERE known.vertex IS NULL OR offer.length < known.length)
FROM best
