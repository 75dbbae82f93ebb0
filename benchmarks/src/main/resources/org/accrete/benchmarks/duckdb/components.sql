-- The first round of label propagation is folded into the base case, where it needs no join.
CREATE OR REPLACE TABLE component AS
WITH RECURSIVE
link(near, far) AS NOT MATERIALIZED (
  SELECT "from", "to" FROM edge UNION ALL SELECT "to", "from" FROM edge),
best(vertex, label) USING KEY (vertex) AS (
    SELECT near, least(near, min(far)) FROM link GROUP BY near
  UNION ALL
    SELECT offer.vertex, offer.label
    FROM (
      SELECT link.far AS vertex, min(best.label) AS label
      FROM best JOIN link ON link.near = best.vertex
      GROUP BY ALL) AS offer
    JOIN recurring.best AS known USING (vertex)
    WHERE offer.label < known.label)
FROM best
