# A node that is back can own nothing for over 100 seconds

**How it showed.** In [an outside check](checks-on-one-machine.md#the-check-of-68cff99d) on starved cores, two of six nodes owned every partition for two minutes. That breaks P54.
Two drains took 136 and 148 s, which breaks nothing: P55 names no time.

**Cause.** That run was not traced. We traced another, with six nodes on four busy cores, in which three nodes at a time were killed and started again. In seven tries the cluster was whole, and every node had a partition, after 22 to 90 s.
A node waits for three things:

1. Its copies. It fetches the newest table first, since a query may be waiting for that one to be safe, so no partition is whole until nearly all are. That took 50 s in the slowest try.
2. A long stage that is sealing, or whose checkpoints it lacks. To move sooner would [undo minutes of work](bug-handover-undoes-minutes.md), against promise 4.
3. The handover's price, for at most a minute. But each handover began that minute again, so a node that just missed one could wait two.

The simulator at a tenth of the speed seemed to take minutes too, with the script of `PARTITIONS_RETURN_UNDER_LOAD`. That script does not look while it loads its queries' inputs: on one seed it said 151 s, and the partitions had moved after 10.
A script that kept looking saw 10 to 68 s, in 80 runs with four kinds of query.

**Fix.** Only for the third. If a handover leaves a node without work, the next is overdue after 30 s. That can cost a rewind that would otherwise have come later, or been shared with other moves.

**Still open.** The first two grow with the data. Fetching one partition first would only raise the size at which the time is passed, and would make new answers wait for their second copies, so it was not built.

**Test.** `RebalancingTest.aNodeThatJustMissesAHandoverOwnsAPartitionWithinAHundredSeconds` fails without the fix. `DrillsTest` expects `RETURN_WITH_MUCH_TO_COPY` to fail.
