# Repartitioning deleted the table of an empty clustered relation

**How it showed.** A clustered load had a relation with no rows. After the cluster had repartitioned, listing the data sets, querying the relation or any load made the leader exit, at every restart.

**Cause.** A relation counted as shared between queries if all its sources were, which is true of no sources. So the table was sealed as a cached index too, under a name that all empty relations of its shape had. Repartitioning deleted the table of every cached index.

**Fix.** An empty relation is not shared. Repartitioning removes only the index's entry, and leaves tables to `CatalogueGc`. A new leader puts back, empty, a relation's first table if the catalogue lacks it, so a cluster in that state starts again. Indexes of empty relations are no longer cached.

**Test.** `RepartitioningTest.aClusteredRelationWithNoRowsIsNoCachedIndex`, `aTableThatIsAlsoListedAsAnIndexOutlivesRepartitioning` and `aClusterThatHasLostSuchATableStartsAgain`.
