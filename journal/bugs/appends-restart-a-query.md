# Each append started a running components query again

**How it showed.** Beside frequent appends of two rows, a query of 11 stages ran 182 and reached its time limit.

**Cause.** An append removed the cached tables that it outdates, though the query still rested on them. The planner stopped
at the first missing table, took all the query's later tables for unneeded, and had them dropped.

**Fix.** `SealedWork.cached` lists the cached tables that a query has built, read or planned by. They stay with the query
when they leave the cache, also under a new leader. Only eviction for want of room takes them, and while a cached table is
missing the planner drops nothing. The cost is that a dropped view frees its disk only when its queries end, and that the log
has a new field.

**Test.** `CachedTablesTest`, and `PlannedComponentsTest.aCachedTableThatGoesCostsTheQueryNoneOfItsOwn`.
