# Small queries reported over a minute lost after every node had been killed

**How it showed.** Six starved nodes are killed, and return one by one within 15 s. On 6 seeds of 16, three small queries reported 60 to 76 s lost.

**Cause.** There were two. The restarted leader took the outage's length from its wall clock, up to 30 s, even if every other node's clock was an hour away from it. So it reported
30 s more for an outage of a few. And it expected a handover to cost 3 s, where a generation took 8 s and each handover's rewind 15 to 20. So it moved some partitions early and the rest later, and paid twice.

**Fix.** A clock that is over half a minute from most others is not believed. The time in which no coordinator ran is then left out, as it already was if that clock was behind.
Things expire later for it, and never sooner. With that alone, 2 seeds of 160 still failed. A handover is now also expected to cost two generations, as long as they take at present.
None of the 160 fails: the median report fell from 39 s to 29, and the worst is 59. On busy machines partitions move back later, but as before they are overdue after a minute.
The nodes' protocol has a new field. We also tried the last recovery's length as the estimate. It did no better, and it counts a restore that a handover does not need.

**Second reading.** The drill passes partly because it leaves the outage out: the simulator's wall clocks are up to an hour apart, so none is believed. With clocks that are right, 5 seeds of 64 report 61 to 63 s.
That form is the drill `ALL_KILLED_WITH_RIGHT_CLOCKS`, which failed until [a later fix](handovers-between-crashes.md). The unit test that was replaced asked for a wrong figure, and its successor is as exact.

**What did not fix it.** We traced seeds 23 and 26. About 16 s pass before the first epoch: the outage, the election, the wait for the other nodes and a slow commit. Restoring and redoing take 11 s more.
The emptied node then owns nothing for about 30 s, which is charged as 11. The handover that gives it work undoes generations of 12 s, and costs over 20, shortly before the stage would have ended.
The leader cannot know that it is so near its end. We tried these, and kept none:

| tried | seeds of 64 that fail | the worst report that failed, in seconds |
| --- | --- | --- |
| as it is | 5 | 63.4 |
| a handover's gain is reckoned from when its wait began, so that the outage is not taken for the stage's age | 1 | 60.8 |
| a handover is expected to cost three generations | 1 | 60.8 |
| both | 2 | 62.9 |
| no handover while a stage runs | 0 | |

Waiting longer only changes which seeds meet a handover late in the stage. The last leaves a node idle for as long as any query runs, and [more than doubles what a crash costs longer ones](starved-processors.md).

**Test.** The drill `ALL_KILLED_AND_BACK_ONE_BY_ONE`, `OutageTest.aClockThatIsFarFromTheOthersInventsNoOutage`, which replaces a test that asked for the 30 s,
and `RebalancingTest.aHandoverWaitsUntilItIsWorthTheSlowGenerationsThatItUndoes`.
The planted flaw `WALL_CLOCK_EXPIRES_SNAPSHOTS` needs a wrong clock that is believed, so a drill on a lone node now catches it.
For the same reason only one seed in about 200 still caught `WALL_CLOCKS_MEASURE_A_LONE_RESTART`, so `OutageTest` now does.
