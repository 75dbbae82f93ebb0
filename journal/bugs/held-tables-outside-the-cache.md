# A table that had left the cache was neither evicted nor waited for

**How it showed.** In the review of [the fix for appends](appends-restart-a-query.md). A query still held an index that
an append or a drop had taken from the cache. With the disks full the index stayed, so the query had to yield or fail. With
its holders briefly away it was given up at once, and with a view go all the slices of components that are named after it.

**Cause.** Eviction looked only at the cache. The wait for nodes looked only at the cache and at the query's own tables.

**Fix.** Both now cover such tables. It costs nothing.

**Test.** `CachedTablesTest.anIndexThatHasLeftTheCacheStillGivesWayToItsQuery` and
`anIndexThatHasLeftTheCacheIsWaitedForWhileItsInputIsAway`.
