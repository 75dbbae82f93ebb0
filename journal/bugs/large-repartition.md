# A repartition that was too long for the log deposed each leader

**How it showed.** A cluster with 32 wide saved relations grew. With no fault, its leader was deposed every eight seconds, and never repartitioned.

**Cause.** Repartitioning rewrites the description of every keyed table, sample and all, in one change. Samples could take 42 MiB, and a log entry only 16.

**Fix.** A long change now [enters the log in pieces](large-log-entries.md), and takes effect whole. Repartitioning still writes all those samples once.

**Test.** `RepartitioningTest.rewritingManyLargeDescriptionsTakesNoEntryThatTheLogWouldRefuse`.
