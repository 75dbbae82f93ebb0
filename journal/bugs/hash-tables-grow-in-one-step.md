# A hash table grew in one step

**Found by** the developer who fixed [the pairs of one halo](unbounded-slices.md), from the code. It was not reproduced on real processes.

**Cause.** `RowHashIndex` serves sets, best values, union-find and a slice's groups. It hashed all its rows again within one step, and may have 537 million. Meanwhile the worker answers no wave, and after 90 seconds the node ends as stuck.

**Fix.** Beyond four million rows, the larger table is filled beside the old one, by 16 rows for each that arrives. The old table serves until then, and gets 71% full where it got 67%.

**Cost.** Both tables are in memory meanwhile, which is half as much again. It was not timed.

**Test.** `RowHashIndexTest`.

## Still open

These steps still take time in proportion to one partition or one key. None has been seen to last a minute, and no fix has been tried.

| step | its size |
| --- | --- |
| a rewind that scans stamps, and marking all facts for a full checkpoint | a partition's facts |
| evicting a memtable | what fits in memory |
| `StoreIndex` catching up after a restore | a partition's facts |
| `GroupHashTable` loading a group | one key's rows |
| `FactSlots` growing | a thirty-second of an index's keys |
| the symbols' tables growing | a node's symbols |

`RowHashIndexTest.aLookupDoesNotIndexAWholeRestoredStore` is an expected failure.
