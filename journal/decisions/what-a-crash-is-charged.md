# What a crash is charged

**Decision.** A fault adds to `lost_seconds` only until it is paid for: its partitions have moved, and nothing has been redone or copied for three seconds. The return of its node opens the account again.

## The problem

On 200 machines, [components reported 49 s](../runs/200-machines-with-less-work.md#what-a-lost-machine-cost) for a loss that stopped them for 13, and shortest paths 19 for 10. On noisier machines one loss was reported as 87 s.

The leader charged a fault with every later epoch, and with all copying for new backups, until its node had returned. That node never returned. So the fault paid for each later move by backlog and each evening out of backups.
The log of the components shows two such epochs and three prepared moves. It does not show each one's share of the 49 s.

## The changes

| change | by itself | verdict |
| --- | --- | --- |
| Stop charging once the fault is paid for. | In a test of the leader, copying and an epoch that come 30 s after a loss no longer add to its 4 s. Most of the fall on seed 3 below is probably its doing. | Kept. It replaces the special case for nodes that are added or drained. |
| Do not count evening out that [was deferred](after-a-loss-among-many.md) as unpaid. | In a test of the leader, 20 s of later copying added 15 s to a fault, and then added none. | Removed with that deferral. |
| Count a second, and not ten, for a seal whose log is current. | A crash that undoes no sealing is over within 3 s. | Kept. |
| Leave a silence out of the time that the rewind undid. | 2.6 and 2.7 s of 16 and 18. | Removed. It is in the commit "Try leaving a silence out of the time that a recovery repeats". |

**None of these had run on separate machines when it was chosen.**

## A wrong guess

A recovery is timed from the fault. Survivors also count the silence among the time that the rewind undid, since their generation stays open. We took that for 6 of the 19 s of shortest paths.
But workers count time only when a wave comes, and the gaps between lost waves double, so only 3 s of a silence of 6 are counted twice.

We compared shortest paths on eight simulated nodes, with one lost for good, against runs with no fault. The missing machine's own work, which is not reported, should take 10 s or more.

| seed | delay, s | reported before | with the first and last changes |
| --- | --- | --- | --- |
| 1 | 28 | 16.3 | 13.7 |
| 2 | 29 | 17.8 | 15.0 |
| 3 | 18 to 20 | 22.3 | 14.2 |

So on two seeds the report had been about right, and the credit made it too low. The 10 s that were seen from outside on 200 machines also leave out repeated work, which looks like progress.

## What is left

- Copying is charged at the share of the worker that loses most, even if that worker has time to spare. [Slowed components](../runs/cost-of-one-crash-in-0.3.md) reported 66 s for 46, and 141 for 99.
- A move by backlog that begins before the fault is paid for is charged to it, since waves do not say what a copy is for.
- Part of a silence counts twice, and [overlapping recoveries](../bugs/lost-seconds-misjudged.md) each count their common time.

**Tests.** In `RebalancingTest`, `laterCopiesAndMovesAreNotChargedToAMachineThatStaysAway` and `aMachineThatReturnsLateIsStillChargedWithItsHandover`. `LongSealTest.aCrashThatUndoesNoSealingIsSoonOver`.
