CREATE OR REPLACE TABLE fate AS
WITH RECURSIVE later(id, here, next, mass) AS (
  SELECT id, id, descendant, mass FROM halo WHERE snapshot = 10 AND mass > 5400
  UNION ALL
  SELECT l.id, h.id, h.descendant, h.mass FROM later l JOIN halo h ON h.id = l.next)
SELECT id, here, mass FROM later WHERE next = -1;
