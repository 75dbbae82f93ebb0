CREATE OR REPLACE TABLE pair AS
SELECT a.descendant, a.id AS larger, b.id AS smaller FROM halo a JOIN halo b USING (descendant)
WHERE a.descendant != -1 AND b.descendant != -1 AND b.mass < a.mass AND 3 * b.mass >= a.mass;
