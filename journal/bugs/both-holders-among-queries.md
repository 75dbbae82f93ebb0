# Two restarts at once among three queries can cost just over a minute

**How it showed.** At `303e9a9c`, `bin/simulate --drill BOTH_HOLDERS_RESTARTED_AMONG_QUERIES --seed 7` stops when the oldest query reports 60.4 lost seconds. The whole loss may be larger.
Seed 2 reported 62.4 at an earlier commit. At `1c0a78ae`, two of ten seeds showed it: seed 6 with 69.0 s for the youngest query, and seed 7 with 60.4.

**What the trace shows.** Two of six nodes lose power for 7 s. The searches for checkpoints move partitions until 17 s after the fault. Two handovers follow at 34 and 36 s,
and each begins an epoch. The stage was three minutes old, so [the later first checkpoints](../decisions/when-to-checkpoint.md) are not the cause. Which of these steps costs most has not been measured.

**Test.** None is expected to fail, since the seeds that show it change with the schedule. The bug is open.

**A related error in the accounts.** While a crashed node stayed away, a later add or drain was charged to its crash. It no longer is, if the cluster had come to rest in between
(`RebalancingTest.aLaterAddOrDrainIsNotChargedToACrash`). One that overlaps the crash's own handovers is still charged to it, so `lost_seconds` is then too high.
