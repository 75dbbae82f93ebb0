# A crash repeated the whole seal of a flood

**Found by** the developer who first [saved seals](crash-repeats-a-seal.md), from the code, and then in [runs on real processes](../runs/cost-of-one-crash.md). There the seal was a third of the flood's stage.

**Cause.** A flood has several fixpoints. No checkpoint covered its last generations, since generations stop draining when the seal begins. So a crash always had some facts fire again, and the lost partitions could reach other cells.
Their rows waited until every survivor had finished its seal, and then each survivor sealed again. The lost node's parts could not be kept either, since nothing said which fixpoint they came from.

**Fix.**

- At the fixpoint, every partition covers the last generation.
- If the stage is old enough to have checkpoints, its seal waits until every partition has saved that state, or for ten seconds. A crash then fires nothing again.
- A partition names its rows by the generation in which they were frozen, until it merges another row. Checkpoints and saved parts carry that name, and a new owner takes a part only if the names agree.

We did not cancel the survivors' seals instead. A buffer that a seal has taken is gone if the seal fails, and the finished parts would still be lost.

**Cost.** The seal of a long flood begins up to ten seconds later, which was not timed apart. [The restore](flood-restores-slowly.md) is still slow.

**Tests.** `LongSealTest.crashesKeepTheSealOfALongFlood` and `aFloodThatFindsAnotherFixpointTakesNoPartOfTheFirst`, and `IncrementalCheckpointTest.aRestoredPartitionNamesAFixpointOnlyIfItHasJustThoseRows`.
