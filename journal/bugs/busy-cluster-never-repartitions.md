# A cluster that was never idle never repartitioned

**Found by** an independent review of 7143d708, from [the stated limits](limits-of-space-and-partitions.md).

**How it showed.** With overlapping queries, a cluster that had grown kept too few partitions for good.

**Cause.** Repartitioning needs a moment without begun work. Making one had been rejected, since new queries could wait behind one of 90 minutes.

**Fix.** New work is held back only while all begun work is younger than a tenth of the time that the cluster has waited (`RepartitioningPause`). A long query therefore holds up nobody, and a steady stream is interrupted in the end.

**Loads.** At first a new load was held back too, but for ten seconds at most, since its client would give up. Longer loads that always overlapped still put repartitioning off for good.
A load's blocks lie by no key, so an open load no longer counts as begun work. Only its clustering does, and that waits like any query.

**Cost.** After a large change of size, a query or the end of a load can wait for that tenth.

**Tests.** In `RepartitioningTest`, `aClusterThatIsNeverIdleRepartitionsToo`, `soDoesOneWhoseLoadsAlwaysOverlap`, `aLoadThatIsOpenHoldsNothingUpAndKeepsItsBlocks` and `noQueryWaitsForALongOneSoThatTheClusterCanRepartition`.
