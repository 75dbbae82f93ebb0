# A query can fail for a shortage that ended over 15 seconds before

**How it showed.** In seed 9005 a node's memory was full for a while, during a one-way partition. A query was reported failed for
that shortage later than the 15 seconds that `FailsOnlyWithCause` allows.

**Cause.** The partition held up the leader's commit for its timeout of 20 seconds.

**Fix.** None was tried. The shortage was real, and no promise bounds a wait during a partition. But a longer allowance made the
checker less strict, so it keeps its 15 seconds.

**Test.** `SlowSeedsTest.aShortageFailsAQueryPromptlyDuringAPartition` is expected to fail.
