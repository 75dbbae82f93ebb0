# A node that was back stayed idle through a long seal

**Found by** the developer who traced [the losses of an ordering and a flood](../runs/cost-of-one-crash.md). In a traced flood, a node that had got back only some of its partitions was idle for the last 20 seconds of the seal.

**Cause.** There were two.

- No partition moved while a long stage was sealing. That rule dates from when a new owner had to seal everything again. So the survivors sealed the lost node's partitions as well as their own, and on three nodes the rest of the seal took half as long again.
- The seal of an ordering or an aggregate took each partition's buffer as soon as the fixpoint was reached, and then waited for a thread. The last checkpoint needed that buffer, so it waited too. A crash a minute into the seal still found checkpoints from before the fixpoint, and no new backup could be given one.

**Fix.**

- A handover waits only for the first twelve seconds of a seal. After that, a node is ready for a partition once it has the checkpoint and the finished files, and the owner has spent under ten seconds on the rest.
- A partition that has been checkpointed, or taken over, writes its buffer as a run before it seals.

**Cost.** That run is written and read once more. A handover can undo up to ten seconds of one part on each thread.

**Tests.** `RebalancingTest.aNodeThatIsBackTakesPartInALongSeal`, and in `LongSealTest`, `theLastCheckpointOfAnOrderingDoesNotWaitForItsSeal` and `aPartitionIsHandedOverInASealOnlyWithTheFilesThatItHasFinished`.
