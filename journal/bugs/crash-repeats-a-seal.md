# A crash repeated all of a long seal

**Found by** a tester of `7143d708`, on real processes.

**How it showed.** Standard deviations are worked out while sealing, at about 6 microseconds a group. A node that was killed 72 seconds into that cost 73 seconds, and one killed after 150 cost 151. The answers were right.

**Cause.** Nothing saved a seal's progress. The leader hears of a partition's parts only when every partition has sealed all of its stores, so a new owner built them all again.

**Fix.**

- Ten seconds after the fixpoint, a partition begins to list its finished parts at its backups (`SealLog`). A new owner publishes those again, and builds only the rest.
- A reduction that has computed for four seconds also writes its results as pieces of four seconds each, which are copied and listed in the same way. A new owner merges the input again, but reads those groups' results.
  It checks a hash of the groups' keys, so a piece of other groups would fail the query and could not change its answer.
- Seals go to the node's threads a few at a time, and the pool has one thread more than they may use. Before, a recovery's runs and a backup's merges waited behind a node's whole seal.
- Firing does not pause for a checkpoint that is itself waiting for the seal.
- The log also says how long the owner had worked on what it had not saved, and `lost_seconds` counts that.

| option | why it was not built |
| --- | --- |
| Report each part to the leader | The leader may be the node that crashes, and every part would need a commit. |
| List the parts in the ordinary checkpoints | A checkpoint that must flush a buffer waits until the seal has read it. |
| Let pieces be the table's parts | Readers of sorted answers, of tables beside an index and of rebuilt parts were written for one part in each partition. |

**Cost.** A seal of under ten seconds sends nothing more. A slow reduction encodes and copies its results twice, and its pieces take disk until the stage ends. `lost_seconds` is up to ten seconds too high after a crash in a seal that has no log yet, or that undoes some firing.

**Tests.** `LongSealTest` and `PiecewiseReductionTest`. With the ten seconds set to none and pieces of ten rows, 100 ambushed seeds of the simulator passed. [The run on real processes](../runs/cost-of-one-crash.md) has a seal of over three minutes. The tester's case now reports 21 seconds for a crash after 74.

## Still open

**Sorting and encoding one part** are not saved half way. Pieces cannot help, since joining them is the same encoding again. So a crash repeats the part that each thread was writing, and the merging of a reduction's input.
[The seal of a flood](flood-repeats-its-seal.md) is now kept, and [a node that returns](node-idle-through-a-seal.md) takes part in a seal.

| option for one part | why it was not built |
| --- | --- |
| Cut it at fixed counts of rows | Rebuilds would agree, but a new owner must still merge and sort all the rows to find the cut. |
| Seal ranges of hashes as parts of their own | An index of several runs numbers its keys differently, and an ordering has no hashes to cut by. |
| Let the backup build the same part meanwhile | It bounds the loss, but the backup's threads have their own parts, so every long seal would take twice as long. |

`lost_seconds` reports the repeated part. `LongSealTest.aCrashKeepsMostOfOneSlowSort` is an expected failure.
