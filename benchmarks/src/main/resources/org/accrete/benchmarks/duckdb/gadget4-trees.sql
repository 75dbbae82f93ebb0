CREATE OR REPLACE TABLE descendant AS
SELECT earlier, arg_min(later, (-votes, later)) AS later
FROM (
  SELECT a.halo AS earlier, b.halo AS later, fsum(1 / (1 + sqrt(a.rank - 1))) AS votes
  FROM ranked a JOIN ranked b ON b.particle = a.particle AND b.snapshot = a.snapshot + 1
  WHERE a.rank <= 16
  GROUP BY ALL)
GROUP BY ALL;
-- include parts/linked-catalogue
CREATE OR REPLACE TABLE tree AS
SELECT halo AS id, later AS descendant, particles::DOUBLE AS mass FROM catalogue LEFT JOIN descendant ON earlier = halo;
-- include parts/histories
CREATE OR REPLACE VIEW tree_main_progenitor AS FROM main_progenitor
