# A crash in a flood costs time in proportion to its state

**Found by** the developer who traced [a flood on real processes](../runs/cost-of-one-crash.md). **It is open.**

**How it showed.** The leader of three nodes was killed half way through a flood of 231 seconds, on code that was slowed about ten times. The fixpoint came 64 seconds late. Hardly any fact fired twice.

| seconds | at first | now |
| --- | --- | --- |
| two nodes restore, and nothing fires | 18 | 14 |
| the rewind goes through all stamps | 5 | 4 |
| firing nearly stops for whole checkpoints to new backups | 20 | 19 |
| two handovers to the node that is back, and the uneven load between them | about 20 | about 12 |
| reported | 62 | 51 |

A second crash in one query was worse. It came in the seal, 180 seconds after the first, when one node was still the only backup of the victim's eight partitions. That node restored for 65 seconds, and then copied for 30. The query reported 133 seconds, and had not ended when we stopped it.

**Cause.** A new owner reads a partition's whole checkpoint, and then writes a whole one for its new backup. It does so even if every part of that partition has been sealed and saved.
Interpreted code overstates this, since decoding is nearly free once it is compiled, and the flood's cache misses are not. At full speed that stage takes 22 seconds. We had too little disk for one of three minutes.

**A profile at full speed.** A build that takes checkpoints from the start flooded 50 million rows of `deep-forest` on three nodes of one thread, in 10.6 seconds. With a crash after 8.5 it took 13.4, and reported 2.6. That is one run, on shared cores.
Restoring had 5% of the survivors' samples, the rewind 2%, and writing checkpoints 15%, including those before the crash. No loop had over a quarter of any of these but the rewind, which we did not examine.
So no small change would give real slack. To let firing go first would only move the copying, and leave partitions without a backup for longer.

**What was tried.**

- Stamps are now saved, restored and rewound a vector at a time. That gave the second column, and we had expected far more.
- A rewind no longer looks for centres where every key has a cell. In the second crash, that search had waited behind the copying.

| not built | why |
| --- | --- |
| Keep a warm standby at every backup | It would remove the restore, but not the copying. It doubles the memory of every long stage. |
| Restore no partition whose parts are all saved | Its facts must fire again if another checkpoint proves stale, so the restore would have to be possible later, in the middle of an epoch. |

**The report is too high in a seal.** One crash in the seal made it about 35 seconds longer, and the query reported 79 in all. The survivors' seals go on during a restore, and that useful time counts as lost. Ten seconds for sealing that may not have been saved [are no longer added](../decisions/what-a-crash-is-charged.md) once the seal has a log.

**In 0.3.0** [one crash cost 46 seconds, and two cost 99](../runs/cost-of-one-crash-in-0.3.md). Restoring stopped the stage for 34 and 42 of those.

By reading, the groups of a sum along a tree are restored in the same way. With 120 million matches on four nodes, a node that was paused for good cost about 44 seconds, of which 20 went on recovering.

**Tests.** `LongSealTest.aCrashRestoresNoPartitionWhosePartsAreAllSaved` is an expected failure, and `aCrashThatUndoesNoSealingIsSoonOver` passes.
