CREATE OR REPLACE TABLE main_progenitor AS
WITH RECURSIVE history(id, descendant, value) USING KEY (id) AS (
    SELECT id, descendant, mass FROM tree ANTI JOIN tree AS below ON below.descendant = tree.id
  UNION ALL
    SELECT offer.*
    FROM (
      SELECT tree.id, tree.descendant, max(tree.mass + history.value) AS value
      FROM history JOIN tree ON tree.id = history.descendant
      GROUP BY ALL) AS offer
    LEFT JOIN recurring.history AS known USING (id)
    WHERE known.id IS NULL OR offer.value > known.value)
SELECT descendant AS halo, arg_min(id, (-value, id)) AS progenitor
FROM history SEMI JOIN tree ON tree.id = history.descendant
GROUP BY ALL
