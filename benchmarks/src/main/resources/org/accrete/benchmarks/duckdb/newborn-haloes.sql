CREATE OR REPLACE TABLE newborn AS
SELECT id, snapshot, mass FROM halo h
WHERE mass > 28000 AND NOT EXISTS (FROM halo p WHERE p.descendant = h.id);
