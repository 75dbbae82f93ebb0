# A new leader evicted an index that a running query needed

**How it showed.** Found by reading. With the disks four fifths full, a change of leader made a query build an index a second time.

**Cause.** Only the leader's memory said which indexes a query had pinned.

**Fix.** A new leader pins those that the query's `SealedWork` lists. It takes them all as read, so when the disks are very short the query
can still lose each of them once.

**Test.** `CachedTablesTest.aNewLeaderEvictsNoIndexThatAQueryHasYetToRead`.
