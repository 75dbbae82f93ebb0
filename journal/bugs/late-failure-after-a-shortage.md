# Work could fail for a shortage that had ended long before

**How it showed.** In seed 9005 a node's memory was full for 0.4 seconds, while the leader was cut off for as long. Twenty seconds later a query was reported failed for
that shortage. `FailsOnlyWithCause` allows 15. With that mended, a load's refusal came as late.

**Cause.** The log may never answer a commit that meets a partition, and the leader waited its full 20 seconds for it, although its quorum was back. The load's client had its refusal at once, but waited for the leader
to abort the load. The query's worker kept its failure through every epoch, so the next term acted on it, however old it was.

**Fix.** A refused allocation is a failure of its own kind, `MEMORY_FULL`, which ends with its epoch, as one for a full disk does. A leader that hears of it in that epoch fails the query as before.
Otherwise the worker's partitions are restored, and the stage goes on. If memory is still short, that costs one more try. A lack of *heap* stays final: it may have left the stage's symbols half changed.
And a commit that has met a lost quorum ends the term if it is still unanswered ten seconds after the quorum's return. If it was only slow, that costs an epoch.

**Test.** The transcript `memory-full-in-an-earlier-epoch`, `LeaderTermTest.aCommitThatMetALostQuorumEndsTheTermTenSecondsAfterItsReturn`, and `SlowSeedsTest.aShortageFailsAQueryPromptlyDuringAPartition` with the same seed.
