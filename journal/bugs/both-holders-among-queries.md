# Two restarts at once among three queries could cost just over a minute

**How it showed.** At `303e9a9c`, `bin/simulate --drill BOTH_HOLDERS_RESTARTED_AMONG_QUERIES --seed 7` stops when the oldest query reports 60.4 lost seconds. The whole loss may be larger.
Seed 2 reported 62.4 at an earlier commit. At `1c0a78ae`, two of ten seeds showed it: seed 6 with 69.0 s for the youngest query, and seed 7 with 60.4.

**What the trace shows.** Two of six nodes lose power for 7 s. The searches for checkpoints move partitions until 17 s after the fault. Two handovers follow at 34 and 36 s,
and each begins an epoch. The stage was three minutes old, so [the later first checkpoints](../decisions/when-to-checkpoint.md) are not the cause.

**Causes.** At `697a3d57`, three of 40 seeds failed. The handovers, which we had suspected, undo only a generation or two. There were three causes.

1. A stage under about 35 s old never looked for its checkpoints, since nothing had been saved for long. It went back to its start, and again at each move of an older stage's search.
   A partition that covers nothing is now sought once checkpoints are 10 s old (`SavedHistory.leastExpected`).
2. Each stage searched by itself, and moved partitions away from the checkpoints that another had found. Younger stages now follow the oldest. The usual owner is tried first, so that its backup need not restore twice.
3. A power cut could undo the deletion of a superseded stream, and a restore reads the oldest stream. On seed 7 that lost 31 s of work. The file is now cut to one byte and synced before it is deleted.
   The simulated disk is harsher here than a real one, where the next sync in that folder makes the deletion last.

| most seconds lost by a query | seed 6 | seed 7 | moves in the search |
| --- | --- | --- | --- |
| before | 69.0 | over 60 | 5 and 9 |
| with the first two fixes, which were not tried apart | 44.1 | over 60 | 4 and 5 |
| with all three | 33.7 | 29.9 | |

**Test.** Seeds 6 and 7 of the drill are in `DrillsTest`. `DiskCheckpointsTest` has the third cause.

**A related error in the accounts.** While a crashed node stayed away, a later add or drain was charged to its crash. It no longer is, if the cluster had come to rest in between
(`RebalancingTest.aLaterAddOrDrainIsNotChargedToACrash`). One that overlaps the crash's own handovers is still charged to it, so `lost_seconds` is then too high.
