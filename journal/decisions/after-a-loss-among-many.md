# After a loss among many machines

**Decision.** Only the shares by speed stay. The five-minute waits and the rest between tests of a slow processor were removed again, in "Keep the manual's deadlines for third copies, evening out and sick nodes".
They gained 3 to 6% in the simulator, but weakened what the manual promises, and moved the copying out of the timed query without saving it.

**The problem.** On [200 machines](../runs/200-machines-with-less-work.md) the mean machine waited for 31 to 43% of the time. We read the leader's log beside each machine's samples, for three sittings.
**None of the remedies below had run on separate machines when it was chosen.** They apply from 20 nodes on, and change nothing in a cluster that has lost no node and has no slow one.

| what the records show | what it cost |
| --- | --- |
| A minute after a loss, third copies and the evening out of backups both began. The lost node's few partners then sent 100 to 200 MB/s each. | The flood ended with 10 s in which the median machine computed for 1% of the time, and only those partners worked. |
| Evening out gave back to slow machines what [moves by backlog](moves-by-backlog.md) had taken, in mid-stage. | In the noisiest sitting, four such epochs took 3.7, 8.5, 10.9 and 11.2 s. |
| A machine that owns seven partitions is often among the busiest, even with little time stolen. Which machines own seven was chance. | See the replay below. |
| A machine that is two to four times slower is tested every few seconds, and passes. | The tests took 8 to 10% of one such machine. |

## What was chosen

1. **Third copies and evening out wait five minutes** for running queries, and not one (`ColdRepair`, `DeferredEvening`). A node that was sick waits for work as long. A drain, a node that joins, a lone copy and a second loss do not wait.
2. **The partitions that are left over go to nodes that have not been slow,** and the slowest twentieth give up a third (`OwnerShares`). No worker gets more than one would on equal machines, so a stale record of speeds costs little, and needs no epoch to undo.
3. **Slow processors that have passed a test are left alone for 15 s,** unless they get half as slow again.

**The price** of the first is up to four more minutes in which a lost machine's files have two copies. The copying is postponed, and not saved: a simulated query that outlasted the wait gained nothing in the end.
The second moves 5 to 14 more partitions after a loss, which copies 5 to 12 more, and leaves 5 to 11% more [copysets](three-copies.md).

## Each change by itself

These are from `bin/simulate full-size`, with shortest paths and a node killed in each query. Every answer was exact.

| seconds | before | third copies and backups wait | and shares by speed | and all evening out waits | and fewer tests |
| --- | --- | --- | --- | --- | --- |
| 56 steady nodes, 250 million rows each | 241 | 234 | | | |
| 30 steady nodes, one at 0.55 of the speed; the second and third query | | 77, 76 | 76, 74 | | |
| 36 noisy nodes, four queries in all, seed 1 | 684 | 681 | 661 | 646 | 653 |
| the same, seed 2 | 592 | 575 | 590 | 573 | 566 |
| the same, seed 3 | 760 | 674 | 703 | 666 | 693 |
| the epochs of those twelve queries | 62 | 57 | 57 | 54 | 52 |

All together save 6% of the noisy runs. A query varies by about 8% by chance, so **the runs show no gain from the shares or from the fewer tests by themselves.** Moves by backlog are made more often among 36 simulated nodes than on machines, and may make up for a bad share.
The case for fewer tests is only the profile above.

On 22 real processes beside an endless query, 18 partitions still lacked their third copy 85 s after a loss. Twenty seconds after the query had ended, all had it, and the load was even. That run was not timed.

The case for the shares is a replay of the real machines' stolen time, in steps of 6 s, through the real placement code, with a loss every 72 s. It has no moves by backlog.
A machine's time is its slowness times the mean of its own and its busiest worker's share. The table has the mean of the three longest times, as a multiple of the median machine's. It is a model, and the leader measures speed in another way.

| sitting | no earlier loss: by chance, by speed | after eight earlier losses |
| --- | --- | --- |
| the calmest | 1.80, 1.75 | 1.97, 1.86 |
| the middle one | 1.94, 1.77 | 2.06, 1.84 |
| the noisiest | 2.42, 2.11 | 2.61, 2.18 |

## What was not built, and wrong guesses

- **Moving partitions before a stage, with no loss.** The same model gave it 2 to 5% in the calmest sitting, and 7 to 13% in the middle one. It would give some workers a fourth partition, and need an epoch to undo. A load's tasks also teach the leader no speeds yet.
- **A shorter stall.** The log's 2.9 to 3.5 s include the wait for a generation to end, in which firing goes on. By the samples, three moves in the calmest sitting lost 1.0 to 1.8 s of work each. In a noisy flood the drain does not end within its 3 s, and one move took 8.9 s.
- **Preparations that are called off.** Two in one flood cost about 6 s, since the slow owners wrote whole checkpoints for their stand-ins. Later ones, with a forecast gain of over 50%, seem to have run into their limit of 20 s. A limit of 60 s changed nothing in two simulated runs, which never reached either, so it was not kept. That is not mended, but the log now gives each reason.
- **Naming a loss sooner.** The wait of 6 s is about what a recovery costs, so a shorter one would lose as much on live machines as it saved.
- **Cold code** in a first run, and **lineage's short stages,** were not worked on.
- **Pacing the repair.** Its sources are so few that a rate which they would not notice takes as long as the wait.

Two changes were made to the simulator for these runs, and not kept. Each query waited for missing copies, as a real series does. And a thin recursion was never gathered in one partition:
the simulator's few rows make shortest paths seem thin after 1,024 hops, which is not so at full size.
