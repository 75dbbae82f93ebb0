CREATE OR REPLACE TABLE losses AS
SELECT factor, coalesce(n, 0) FROM scale LEFT JOIN (
  SELECT h.snapshot, count(*) AS n FROM halo h JOIN halo d ON d.id = h.descendant
  WHERE h.mass > 2 * d.mass GROUP BY ALL) USING (snapshot);
