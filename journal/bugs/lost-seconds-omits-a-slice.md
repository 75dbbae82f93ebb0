# `lost_seconds` left out a lost slice

**Found by** a tester of `7143d708`, on real processes.

**How it showed.** A crash within a slice reported about one second, whether 26 or 73 were repeated.

**Cause.** Checkpoints go on covering new generations while a slice is aggregated, so the rewind undid almost no time. The new owner was charged one fact, which its first small slice paid off.

**Fix.** A checkpoint also says in which generations the partition's latest slices began. The new owner counts as undone all the time since the slice that is pending again began.

**Test.** `UnsavedWorkTest.aLostSliceCountsAsRedoing`. Its first form passed without the fix: the large key was the first that the new owner met, so the one fact stayed unpaid.

**Cost.** A few bytes in each checkpoint of a stage with slices.

**What is left.** By reading, a worker that hands one partition over also drops a slice of another, and that time is not reported.
