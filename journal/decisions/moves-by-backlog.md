# Moves by backlog, and epochs that undo little

**Overtaken in part.** After a loss, [slow machines now get fewer partitions](after-a-loss-among-many.md).

On 200 machines, shortest paths waited for one machine that had lost 46% of its time. It was not slow enough to be called sick, and speeds were learnt only between stages. Each epoch stalled everybody for about 10 s.
**Nothing here has run on separate machines yet.** Figures are from `bin/simulate full-size`, one run each, unless they say otherwise. Every answer was exact.

## Results

| shortest paths, s | calm | no moves | with moves | of the ideal |
| --- | --- | --- | --- | --- |
| 6 nodes, one at a third of the speed | 102 | 371 (on an earlier build) | 144 | 1.25 |
| 40 nodes, one at a third | 78 | not run | 92 | 1.16 |
| 40 noisy nodes, seeds 1 and 2 | 78 | 208, 191 | 172, 180 | |
| 40 steady nodes, one killed after 40 s | 78 | | 81 | |

The aim was 1.15 of the ideal. Whole partitions stand in the way: on six nodes some workers go from five to six, which is 1.07 of the ideal by itself. The rest is the 10 s from the first backlog to the move.
Among 200, the workers that take a partition go from three to four. **Noise still costs 2.2 times,** and the machines still wait for half of the time. Other machines have become slow by the time that a move is made.

The simulator overstates a move's stall, at 1.3 to 4.8 s, since one of its steps takes 72 ms at full speed. On four real processes, one of them stopped for two thirds of the time, five moves stalled the stage for 0.2 to 0.6 s.

**On those real processes the old build did better.** They had one core and one worker each, only the first compiler, and 40 million rows. These are single runs, and the builds differ in more than this work.

| shortest paths, s | calm | one node stopped for two thirds of the time | one killed after 5 s |
| --- | --- | --- | --- |
| `4890e88f` | 13.7 | 22.3 | not run |
| with moves | 15.2 | 28.6 | 23.4 |

The slow node tested at under a quarter of the speed, so the old build relieved it after about 5 s, which is cheap on four nodes. The new one moved four of its six partitions after 10 s, of which 3 went on a preparation that was called off.
The node then still owned two partitions and backed ten. We did not trace which of those cost the rest. Moves are meant for nodes that are never called sick, and for clusters where a relief costs 10 s, and neither was run on real processes.

## What a worker's backlog is

We meant to use the pending facts. But a window or a flood's centres make those large everywhere, and a hub's owner has many although it is not slow. So waves report how long each worker had work in hand, and its time for a row.

| time for a row | what happened in `A_THIRD_OF_THE_SPEED` |
| --- | --- |
| busy time over rows | Idle nodes take small steps, and seem slow. A node at a third gave up two partitions of five, and a third later: 97.6 s, for 83.5 calm |
| **least squares over the steps** | Large steps count most. It gave up three at once: 88.7 s |

A node that has little to do still seems too fast: a real process at a third measured 1.1 to 4 times as slow once it had given work up. So good news counts by half.

## Which partitions move

Only an owner and its main backup change places, so no table is copied. Swaps are chosen greedily to lower the sum of the eighth powers of the workers' times. With the plain maximum, one slow node that cannot be helped would rule out all other moves.
This replaced the members' stored speeds, whose moves copied tables and began only after a stage.

- **Take too much rather than too little.** With the forecast as it is, one seed of four moved two partitions, then one, and took 133 s for 80 calm. With its power of 1.25, eight seeds took 89 to 108 s.
- **A later look must confirm the move.** Otherwise `NOBODY_IS_SICK` moved a partition from a node that had been slow for 3 s.
- **A node that is suddenly seven times slower is left alone for ten looks.** It is probably paused, and a drain would wait for it.
- **A wrong turn.** We required the backup to be less busy than the owner. Workers fill their time with small steps, so all were 100% busy, and nothing moved.
- **Waiting for the slowest owners' checkpoints** gained nothing that we could measure: 172 and 180 s, against 176 and 176 with a wait of 2 s. It stays, since it needs no timer.

The old owner has no checkpoint until the new one sends it one. In a stage of over 30 s the cold replica holds one meanwhile. We weighed keeping the old owner's state in memory instead, which would spare the slow node a whole checkpoint.
Its runs' names could clash with the new owner's, so that was not built.

## Draining first

Firing pauses with the wave that announces a generation. Once the last one has drained and the successors have saved it, the epoch begins. `recovery.pml` shows that the rewind then undoes nothing, and that both waits are needed.
A move is sound without the pause, so it waits 3 s at most. In `A_THIRD_OF_THE_SPEED`, a move joined 23 rows again. We did not time moves without the pause.

## Slow processors are no reason for a relief

Every epoch in the noisy runs before this work came from a node that tested four or five times slower: its relief, an election if it led, or its return. Such a node is still named at once, but keeps its copies and its lead for 45 s.
The noisy runs above have no epoch but planned moves. The speed test exaggerates on a node with a backlog, since it competes with it: a process at a third tested at 11 to 15%. So the waves' figure counts too.

## A rewind without a scan

Keeping each block's latest stamp would not help, since slots are in hash order, and every block has recent facts. `RecentFirings` keeps a ring of the facts that fired last, at a quarter of a byte a slot.
A short rewind, and its sweep, visit only those. `IndexedFactsTest` counts under a tenth of the visits. It was not timed. A restored partition, and a rewind beyond the ring, still scan.

## Not done

- A new owner still restores a whole checkpoint and writes another, so [a flood's crash still costs in proportion to its state](../bugs/flood-restores-slowly.md). No row about the fourth promise has left the known issues.
- Checkpoints begin as late as before, and a lost node's partitions still go to its backups, one each.
- A slow link or disk is still relieved in an epoch that does not drain.
- A partition that has moved counts as restored for the rest of its stage, so later sweeps send to it too.

## What the drills found once all changes had met

[On 200 machines](../runs/200-machines-with-tasks.md) a move that saved 13% only just paid for itself. In `REPEATED_PAUSES`, such moves after a relief made seed 2 take 62 s, against 54 s without them.
So we tried a least gain of 15% in place of 6%, and took it back: in `RUNS_MISSING_FROM_A_CHECKPOINT` a crash then cost 71 s. A swap had been made just before the lost node's partitions returned, and probably left them uneven, with no later move to mend that.

Three older weaknesses also came out, when other changes had moved the schedules.

| drill and seed | cause | remedy | seconds before, after, allowed |
| --- | --- | --- | --- |
| `SLOW_LINK`, 4 | A bystander was tested against the sick link, which made a healthy peer seem slow. That rate cleared the sick node, and stood as the baseline for 20 s. | No bystander is tested against a peer that is failing, and a far lower rate does not replace the baseline. | 79.5, 56.8, 62.4 |
| `REPEATED_PAUSES`, 3 | A node that ran for half a second between two pauses of five was waited for both times. | One that has hardly run gets no grace. | 66.5, 59.6, 65.2 |
| `REPEATED_PAUSES`, 36 | A node came back between two pauses of eight seconds, which cost two more epochs. | After a long pause it stays out as long again. | 63.0, 58.2, 62.5 |

We first blamed the 45 s for which a slow node keeps its copies, and then the frames that workers share. Switching either off changed none of these runs.
