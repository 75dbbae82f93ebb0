# A crash costs over a minute on starved processors

**How it showed.** One crash among three queries, on five simulated nodes at a tenth of their speed, cost the first of them 78 to 115 s. In an outside check, small queries
reported 84 s lost after every node had been killed and one disk emptied.

**Cause.** Traces of the drill showed four. [A slow leader evicted everyone](slow-leader-evicts-everyone.md). A wave took longer than its timeout of a second, so nearly each was given up and
sent again, which lengthened every generation and so every rewind. The node that was back stayed idle for 80 s, until the index builds ended. And its partitions returned in three handovers, each with a rewind.
The record of the 84 s is gone. In the simulator the same fault made the queries 15 to 31 s late, and the drill `ALL_KILLED_ON_STARVED_PROCESSORS` now makes it with a power cut. But they reported up to 71 s, which includes the outage and
a guess of its length from wrong clocks. The outside check also counted the time in which its starved nodes were starting. So we cannot say which cause it met, if any.

**Fix.** The leader is mended, a wave is allowed three times as long as the last one took, and [partitions return together](handover-waits.md), also during an index build. The crash now costs 10 to 93 s.
**Still open.** What is left is ordinary work at a tenth of the speed: 15 s of restoring, a rewind of two or three generations of several seconds each, and the same again for the handover. It would be 9 s at full speed.
The drill also charges the crash with the time by which three queries together are slower than one after another. With the crash taken out, that is up to 46 s, on seed 4.
It leaves 14 s for a crash whose restore and first rewind take 17. We left the drill as it is, and tried these changes to the system. None was kept.

| tried | the worst query's delay on seeds 1 to 4, in seconds |
| --- | --- |
| as it is | 66, 69, 65, 81 |
| no handover while a stage runs | 162, 193, 220, 244 |
| a handover is expected to cost as much as the last recovery | no change; 123 on seed 6, from 82 |
| a checkpoint waits as long as the last one took, since they take nearly half of the workers' time | 86, 87, 90, 74 |
| copying for new backups gives way to firing | 72, 66, 59, 100 |
| that copying is made sixteen times cheaper, which is the most that passing a stream on could gain | 53, 81, 61, 92 |

At `f6283add` we ran each seed with the crash and without it. The worst query's delay was 62, 105, 65 and 87 s, and the worst report 88, 107, 91 and 92. A trace of seed 2 on a slightly earlier build showed 10 to 20 s of restoring,
generations of 13 s, and up to half of a worker's time spent on copying for new backups. Putting that copying off for 30 s after each epoch made the delays 84, 110, 87 and 105 s, and was not kept.

In 0.3.0, [the delays on seeds 1 and 2](../runs/cost-of-one-crash-in-0.3.md) are 68 to 135 s. In the check of the promises on four cores, one query reported 60.4 s for the loss of a rack with the leader.

The drill of the outage was first written with nodes that are killed and return one by one, and it judged what the queries report. It failed, and was changed twice: to the client's clock, and to a power cut.
That hid a failure, so the first form is kept as `ALL_KILLED_AND_BACK_ONE_BY_ONE`. It has [been partly fixed](invented-outage.md).

**Test.** `WavePacerTest.aWaveIsNotGivenUpBeforeItCouldBeBack`, and the drill `ALL_KILLED_ON_STARVED_PROCESSORS`. `DrillsTest` expects `CRASH_ON_STARVED_PROCESSORS` to fail.
