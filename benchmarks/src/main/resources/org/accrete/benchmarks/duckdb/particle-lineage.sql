-- include parts/galaxies
-- include parts/trees
CREATE OR REPLACE TABLE stay AS
WITH final AS (SELECT DISTINCT halo AS root, particle FROM member SEMI JOIN galaxy USING (halo))
SELECT final.root AS root, particle, member.snapshot, halo
FROM member JOIN final USING (particle) JOIN progenitors ON progenitors.root = final.root AND id = halo;

CREATE OR REPLACE TABLE held AS SELECT DISTINCT root, particle, halo FROM stay;

CREATE OR REPLACE TABLE first_held AS
SELECT root, particle, min(snapshot), arg_min(halo, (snapshot, halo)) FROM stay GROUP BY ALL
