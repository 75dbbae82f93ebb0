CREATE OR REPLACE TABLE peer AS
WITH RECURSIVE found(x, y) AS (
    SELECT a.child, b.child FROM parent a JOIN parent b USING (parent) WHERE a.child <> b.child
  UNION
    SELECT a.child, b.child FROM found JOIN parent a ON a.parent = x JOIN parent b ON b.parent = y)
FROM found
