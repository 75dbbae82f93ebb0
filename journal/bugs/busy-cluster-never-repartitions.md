# A cluster that was never idle never repartitioned

**Found by** an independent review of 7143d708, from [the stated limits](limits-of-space-and-partitions.md).

**How it showed.** With overlapping queries, a cluster that had grown kept too few partitions for good.

**Cause.** Repartitioning needs a moment without begun work. Making one had been rejected, since new queries could wait behind one of 90 minutes.

**Fix.** New work is held back only while all begun work is younger than a tenth of the time that the cluster has waited (`RepartitioningPause`). A long query therefore holds up nobody, and a steady stream is interrupted in the end.

**Cost.** After a large change of size, a query can wait for that tenth. A load waits ten seconds at most, since its client would give up, so longer loads that always overlap can still put repartitioning off.

**Tests.** In `RepartitioningTest`, `aClusterThatIsNeverIdleRepartitionsToo` and `noQueryWaitsForALongOneSoThatTheClusterCanRepartition`.
