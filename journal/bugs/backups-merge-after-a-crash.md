# After a crash, an index build waited for two nodes' merges

**Found by** the developer who completed [the table of crashes](../runs/cost-of-one-crash.md), on real processes.

**How it showed.** The leader of three nodes was killed half way through an index build of 220 seconds. The build ended 102 seconds late, and reported 42. The node had its partitions back after 25 seconds, and was then idle for the last 110.

**Cause.** A backup that has a partition's runs merges the part itself, so every part is merged twice. Partitions return to a node at once, but its duties as a backup return only later. So the other two were the backups of all 24 partitions, and did up to 24 merges each where they usually do 16.
The report weighs only how evenly partitions are owned, and saw nothing wrong.

**Fix.** Once a stage has met a new epoch, owners send their parts whole.

**Cost.** After a fault those parts cross the network, where only their runs did before.

**Test.** `LongSealTest.backupsMergeTheirOwnPartsOnlyUntilAFault`.
