# A recursion that needed over 1,000 indexes built them for ever

**How it showed.** A recursion over 1,500 small stored relations ran stage after stage until its time limit.

**Cause.** The cache keeps the newest 1,000 tables. Building the missing indexes pushed out others that the same query
needed.

**Fix.** A query [holds on to the cached tables that it uses](appends-restart-a-query.md), so the limit no longer takes
them from it. It costs a name and an id in the log for each.

**Test.** `CatalogueGcTest.anIndexThatAQueryUsesOutlivesItsPlaceInTheCache`, with `CachedTablesTest`.
