-- Semi-naive by hand: `found` is the last round's news, and `recurring.found` everything so far.
CREATE OR REPLACE TABLE points_to AS
WITH RECURSIVE found(pointer, target) USING KEY (pointer, target) AS (
    SELECT DISTINCT pointer, target FROM address
  UNION ALL
    SELECT DISTINCT pointer, target
    FROM (
      SELECT c."to", fresh.target FROM "copy" c JOIN found fresh ON fresh.pointer = c."from"
      UNION ALL
      SELECT l."to", known.target
      FROM "load" l
      JOIN found fresh ON fresh.pointer = l.pointer
      JOIN recurring.found known ON known.pointer = fresh.target
      UNION ALL
      SELECT l."to", fresh.target
      FROM "load" l
      JOIN recurring.found known ON known.pointer = l.pointer
      JOIN found fresh ON fresh.pointer = known.target
      UNION ALL
      SELECT fresh.target, known.target
      FROM store s
      JOIN found fresh ON fresh.pointer = s.pointer
      JOIN recurring.found known ON known.pointer = s."from"
      UNION ALL
      SELECT known.target, fresh.target
      FROM store s
      JOIN recurring.found known ON known.pointer = s.pointer
      JOIN found fresh ON fresh.pointer = s."from") AS offer(pointer, target)
    ANTI JOIN recurring.found USING (pointer, target))
FROM found
