# A node that is back can own nothing for over 100 seconds

**How it showed.** In [an outside check](../runs/checks-on-one-machine.md#the-check-of-68cff99d) on starved cores, two of six nodes owned every partition for two minutes. That breaks P54.
Two drains took 136 and 148 s, which breaks nothing: P55 names no time.

**Cause.** That run was not traced. We traced another, with six nodes on four busy cores, in which three nodes at a time were killed and started again. In seven tries the cluster was whole, and every node had a partition, after 22 to 90 s.
A node waits for three things:

1. Its copies. It fetches the newest table first, since a query may be waiting for that one to be safe, so no partition is whole until nearly all are. That took 50 s in the slowest try.
2. A long stage that is sealing, or whose checkpoints it lacks. To move sooner would [undo minutes of work](handover-undoes-minutes.md), against promise 4.
3. The handover's price, for at most a minute. But each handover began that minute again, so a node that just missed one could wait two.

The simulator at a tenth of the speed seemed to take minutes too, with the script of `PARTITIONS_RETURN_UNDER_LOAD`. That script does not look while it loads its queries' inputs: on one seed it said 151 s, and the partitions had moved after 10.
A script that kept looking saw 10 to 68 s, in 80 runs with four kinds of query.

**Fix.** Only for the third. If a handover leaves a node without work, the next is overdue after 30 s. That can cost a rewind that would otherwise have come later, or been shared with other moves.

**Still open.** The first two grow with the data. A node cannot own a partition before it has that partition's files, so any order or pace of fetching only raises the size at which the time is passed.
We tried two changes for the first, in the simulator only. Repair may have 24 chunks on their way, but asks for six parts at a time, so small parts leave three quarters of that unused.

| tried | seconds idle in `RETURN_WITH_MUCH_TO_COPY`, on seeds 1 to 4 |
| --- | --- |
| as it is | 113, 154, 111, 155 |
| small parts fill the 24 chunks | 34, 46, 33, 46 |
| a node that owns nothing also fetches six parts of one partition | 58, 64, 55, 65 |

The better one was run against the simulator's tests, and one failed: seed 1050 of `RUN_OF_CRASHES_ON_24_NODES` lost 64 s to a crash, where its worst had been 52. We did not find out whether the copying or a new schedule caused that.
Promise 4 matters more, so neither was kept at first. Once the checkpoints had more slack, we built the better one again (`RepairSlots`). In the earlier trial, with three times the data sets, the node was still idle for over 100 s.

**Test.** `RebalancingTest.aNodeThatJustMissesAHandoverOwnsAPartitionWithinAHundredSeconds` fails without the fix. The drill `RETURN_WITH_MUCH_TO_COPY` fails unless small parts fill the window. `DrillsTest` expects `RETURN_WITH_TOO_MUCH_TO_COPY` to fail.
