# Two drills miss promise 4 by a second

**How it showed.** Both passed at `f2be06c2`, before the data path was rebuilt. Both give exact answers or are stopped only by the check of time.

- `CRASH_AFTER_HANDOVER`, seed 2: a node is away for two minutes, gets partitions back, and dies again at once. The query is 78.8 s late, where 78 are allowed.
  Four partitions return ten seconds after the node does, and the last two wait 68 and 75 s more.
- `ALL_KILLED_AND_BACK_ONE_BY_ONE`, seed 16: every node of a starved cluster is killed, and one returns empty. A query reports 61.0 s lost. Nine partitions move while it is still recovering.

**Not fixed.** The traces point at the timing of handovers, but we have not shown that it is the cause. Changing a constant of `HandoverPolicy` would move every schedule, and might make
these two seeds pass without making anything better, so we did not try it. A fix should be judged on the spread of many seeds.

**Test.** `DrillsTest` expects these two seeds to fail, with their limits unchanged, and the drills' other seeds to pass. The flaw `OLD_OWNER_IS_BACKUP_AT_ONCE` is searched for from seed 3.
