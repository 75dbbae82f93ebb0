CREATE OR REPLACE TABLE halo AS
SELECT halo, coalesce(later, -1), snapshot, mass, host FROM catalogue LEFT JOIN descendant ON earlier = halo
