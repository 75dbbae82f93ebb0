# A hash table grew in one step

**Found by** the developer who fixed [the pairs of one halo](unbounded-slices.md), from the code. It was not reproduced on real processes.

**Cause.** `RowHashIndex` serves sets, best values, union-find and a slice's groups. It hashed all its rows again within one step, and may have 537 million. Meanwhile the worker answers no wave, and after 90 seconds the node ends as stuck.

**Fix.** Beyond four million rows, the larger table is filled beside the old one, by 16 rows for each that arrives. The old table serves until then, and gets 71% full where it got 67%.

**Cost.** Both tables are in memory meanwhile, which is half as much again. It was not timed.

**Test.** `RowHashIndexTest`.

## Rewinds and restores

A rewind also went through the stamps of all of a worker's facts in one step. In [a traced flood](flood-restores-slowly.md) on interpreted code, that took five seconds in each new epoch. And the first lookup in a restored store indexed all of its facts.

**Fix.** A rewind now looks at about a million stamps in a step. One that has begun is finished before anything else, even if its epoch has ended. Our first version let checkpoints go on meanwhile, and a checkpoint can add facts or renumber them.
A restore indexes each chunk's facts as it reads them, so a standby also has its index before the handover.

**Cost.** None without a fault. The scan takes as long as before, but other queries now get their turns.

**Tests.** `StoreStateTest.aRewindGoesThroughALargeStoreInSteps` and `IncrementalCheckpointTest.aLookupDoesNotIndexAWholeRestoredStore`.

## Still open

These steps still take time in proportion to one partition or one key. None has been seen to last a minute, and no fix has been tried.

| step | its size |
| --- | --- |
| marking all facts for a full checkpoint | a partition's facts |
| paging a partition in for a rewind, and ordering a restored one's facts, when memory is short | a partition's facts |
| evicting a memtable | what fits in memory |
| `GroupHashTable` loading a group | one key's rows |
| `FactSlots` growing | a thirty-second of an index's keys |
| the symbols' tables growing | a node's symbols |

`StoreStateTest.oneStepDoesNotEvictAWholeMemtable` is an expected failure.
