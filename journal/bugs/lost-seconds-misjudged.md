# `lost_seconds` is misjudged when faults overlap, or work is uneven

**Found by** two testers of `d16884d6`, on real processes. **It is open.** No answer is affected.

| case | delay, in seconds | reported | cause |
| --- | --- | --- | --- |
| Several disks were wiped in turn. | under 326 | 934 in all | Each recovery runs from its own fault until the query has caught up, so time in which several are open counts for each. |
| A crash came before an index build's first checkpoint. | 55 | 157 | By reading, the recovery includes the survivors' first sorts, which they make without a fault too. |
| The same happened in an ordering. | 39 to 59 | 67 | The same. |
| The leader of a spilled recursion crashed. | 27 to 35 | 14 | The node that returned worked alone for the last 35 seconds. The report weighs how evenly partitions are owned, and not how far each is behind. |

The last three are single runs of slowed code, on cores whose speed varied.

One host's loss can also be listed as several faults, since only the latest open recovery takes in a further cause. On seed 6 of `HOST_LOST_IN_COMPONENTS_AND_ALL_IS_REPORTED`, three recoveries add up to 96 seconds, for a delay of 39.

**Why it was not changed.** Ending each recovery at the next fault would be a small change. But the checkers of the fourth promise judge each recovery by its own figure, and would then miss a slow recovery that another fault interrupts.
The other cases need to know what each worker would have done without the fault. No fix was tried for them.

**Test.** `OutageTest.overlappingRecoveriesAddUpToNoMoreThanTheQuery` is an expected failure. The other cases have none.
