CREATE OR REPLACE TABLE occupation AS
SELECT c.id, count(s.id), coalesce(sum(s.mass), 0)
FROM halo c LEFT JOIN (FROM halo WHERE id != host) s ON s.host = c.id
WHERE c.id = c.host AND c.mass > 25000 GROUP BY c.id;
