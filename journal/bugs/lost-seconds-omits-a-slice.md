# `lost_seconds` left out a lost slice

**Found by** a tester of `7143d708`, on real processes.

**How it showed.** A crash within a slice reported about one second, whether 26 or 73 were repeated.

**Cause.** Checkpoints go on covering new generations while a slice is aggregated, so the rewind undid almost no time. The new owner was charged one fact, which its first small slice paid off.

**Fix.** A checkpoint also says in which generations the partition's latest slices began. The new owner counts as undone all the time since the slice that is pending again began.

**Test.** `UnsavedWorkTest.aLostSliceCountsAsRedoing`. Its first form passed without the fix: the large key was the first that the new owner met, so the one fact stayed unpaid.

**Cost.** A few bytes in each checkpoint of a stage with slices.

**A second fix.** Only partitions that had changed their owner were examined. But a worker that hands any partition over drops all of its slices, and a survivor may have let go of one that a rewind needs. A handover 15 seconds into a slice reported 1.4.
Now each worker counts every pending slice that was begun and that it no longer has, once. `aSliceThatAHandoverDropsCountsAsRedoing` fails without that, in one of its three cases.

The case showed again later, for [another reason](hub-found-late.md).
