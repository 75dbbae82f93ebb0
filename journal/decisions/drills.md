# Drills: aiming the simulator

**The problem.** Of the 14 [bugs that real machines found](../runs/outside-checks.md#bugs-found), the simulator could catch three. Most of the others
were about time or waste, and its queries were over in seconds. Some mistakes that give wrong answers were caught so seldom
that any change to the engine might have hidden them: one wave to drain, first at seed 15,922.

## Choices
- **Scripts, and not more kinds of seed.** Storms, races and ambushes each shift the odds of a random run, and got a flaw from never
  to about one seed in a hundred. A script can simply do what the flaw needs.
- **Slow rows, and not short intervals.** Ordinary seeds shrink generations to milliseconds. Promise 4 rests on how the real intervals
  compare, so a drill keeps them, and makes a row cost 2 ms. Five simulated minutes take about a second.
- **A twin run.** `ONE_CRASH` runs its query twice and subtracts, so it does not depend on the cluster's own account. Over 50 seeds
  a crash cost 12 s in the median and 26 at worst (9 and 27 when short of memory), and about 210 with checkpoints taken out.
- **Half-open connections are in every seed,** since that is what a power cut does.
- **Ratis and the client are left out.** A model of a library's bug would test only the model.

## What it takes to catch a flaw
| flaw | before | by its drill, of 16 seeds | what it needed |
| --- | --- | --- | --- |
| one wave to drain | first at seed 15,922 | 10 | waves that reach one node late, half of all batches straggling, and three joins in a rule. When waves straggled too, 0 |
| one wave to terminate | 5 of 300 | 15 | the same |
| links stop at the seal | 6 of 400 | 7 | 3,000 vertices of a bushy tree, in every partition. With 800 it was 1 to 4, and with a path 0 |
| a pile forgets that rows moved | 0 of 200 | 6 | a crash in an index build that has outlasted its grace |
| a cut ends among moved rows | not tried | 3 | cuts slow enough for a pile to settle during one, and a kill just after it closes. With quick cuts, 0 |
| facts made pending again are not checkpointed | 0 of 200 | 3 | a rewind to the start, and a second crash inside it |
| missed rewinds are forgotten | 4 of 200 | 10 | the same |
| narrowed rows are remembered as sent | 2 of 200 | 14 | a quick relation joined with a slow one |
| rows past a siding are dropped | 2 of 200 | 16 | a hub whose every edge matters |
| a snapshot goes with its holders | 2 of 200 | 16 | killing just those two |

The flaws that undo the fixes of bugs 5 to 10, 12 and 13 are each caught by 16 seeds of 16, and that of bug 11 by 7. Its first drill
caught nothing: it kept killing the slow node, and that cancels the very handovers that were to hold up the others. These counts are at `56c06ab3`.

## What they found

### How a snapshot can vanish
One had gone early on real machines, and the record was lost. Reading for ways in which that could happen gave one: a gateway repeats
a request four times a second until it hears the reply, and the leader recognised a repeat only until it had answered. A node that could
send but not hear so took a new snapshot with each repeat, for 12 seconds, and pushed out the one that the client had got elsewhere.
A drill showed it in 16 seeds of 16. The leader now remembers those replies. We cannot prove that this is what happened that day.

### `lost_seconds` said too little
A worker counted only the facts that its latest rewind had made pending. So any epoch during a redo, even an election, ended every
open recovery as soon as its own small rewind was made good. Of a loss of 12 s, half went unreported in one seed and four fifths in the next.

| a new epoch's debt is | the loss is reported | worst `lost_seconds` with a crash every 15 s |
| --- | --- | --- |
| only its own | no | 30, in 24 seeds |
| added to the last one's, and all recoveries end together | yes | 88, in 8 |
| the larger of the two, likewise | in 23 seeds of 24 | 88, in 24 |
| queued behind it, and each recovery ends with its own (`Arrears`, kept) | yes | 33, in 32 |

The middle two charge the first crash for all that follow it; eight crashes cost those queries about 75 s in all. They were not
committed. A worker that dies takes its debts with it, and one that has nothing to fire counts as having paid, so the figure is still an estimate.

### Waiting for a redo hurts a small cluster
Handovers and admissions were made to wait while a stage is redoing, which had helped 24 overloaded machines. Within minutes
`RUN_OF_CRASHES` failed on fresh seeds.

| nodes | waits | seeds that fail | mean simulated seconds |
| --- | --- | --- | --- |
| 5 | both | 12 of 60 | 200 |
| 5 | admissions only | 2 of 60 | 162 |
| 5 | neither | 0 of 60 | 142 |
| 24, four times the edges | both | 2 of 30 | 154 |
| 24 | neither | 4 of 30 | 166 |

So they now apply above 8 nodes. Sizes between 5 and 24 were not tried. At 24 nodes the drill failed either way, with up to 189 s lost, for the reason that follows.

### A crash just after a handover
Three of the four such losses that we looked into followed a handover by at most 5 s, and the other by 12. The old owner is usually the new follower, and the only checkpoint that it has is
the one from which it once took over. Until the new owner's first cut closes, a crash therefore rewinds to then. With a node that had been away for
120 s, a crash 0.2 s after its return to work cost 131 to 149 s in 8 seeds of 8; one 2 s after it cost 2 to 20. Since `4efa36d8` a follower with a recent checkpoint stays the backup until the old owner has one, and the same crash costs 3 to 8 s.
**On 24 nodes 1 seed of 60 still fails `RUN_OF_CRASHES`**, with 67 s. That loss was not near a handover, and four more crashes fell into it.

### Crashes that come faster than checkpoints
`RUN_OF_CRASHES` was also written for nodes that are short of memory. None of 24 seeds ended within 20 crashes, though undisturbed the query takes 82 s.
In the one that we followed, the stage was again and again rewound to about its start. It seems that new followers' first cuts, which are then made one at a time and include
every row that passed through an exchange, take longer than the 15 s between crashes. That variant was left out of the drills for a time, and [has since been mended](strict-checks.md#a-run-of-crashes-with-memory-short).

## Two dictionaries of symbols
Ambush seed 2,912 on `185c6d20` failed a query with an index out of range. A node forgets its stages when it is evicted, and begins them with a new
dictionary when it is admitted again. Its worker reads only the latest assignments, and here both had happened during one step. So it kept its old share, and
mixed the ids of two dictionaries. That could as well have given wrong symbols in an answer, though we saw only errors. The bug was not new, and
hundreds of thousands of earlier seeds had missed it. A share now ends when its dictionary changes. `BRIEF_EVICTION` catches the mistake in 2 seeds of 16.

## Seeds that miss their deadline
An ambush seed on `57b37d0` had not ended three minutes after its last fault. Nothing was stuck: its random program needed 41
[rounds](planner.md#aggregates-that-the-recursion-must-tell-their-groups) of three or four stages, 65 s a query on that seed's network, and its analyst asked three times.
The deadline was left alone. A round now starts from the last one's rows, which took that stage from 0.77 to 0.49 s, and the seed passes, with little to spare.
Our first version of that did nothing at all, and a reviewer noticed; `PlannedRoundsTest` now would.

**Ambush seed 845 still misses it.** Its stratum has three relations, and every one of its 30 rounds builds all its aggregates again: 195 stages and about 200 s a query.
It makes steady progress, and what it completes is exact. **Ambush seed 8,685 misses it too.** Its random rule joins 407 rows with each other at about
700 tuples a second; it had joined 114,000 and was going on when its time was up.

Both are now [drills](strict-checks.md#three-seeds).

## The long run
At `4efa36d8`, on 26 threads, in 24 minutes:

| series | seeds | failed |
| --- | --- | --- |
| ordinary | 1 to 90,000 | 0 |
| `--ambush` | 1 to 10,000 | 2: the deadlines of 845 and 8,685, above |
| each of 25 drills | 1 to 30 | 0 |

The 100,000 held 145,104 programs, 360,794 faults, 304,782 complete queries and 682,505 partial snapshots with rows in them. No answer was wrong,
no acknowledged data was lost, and no snapshot went back. The same run at `185c6d20` was stopped after about 65,000 seeds, for the bug in symbols.

## Which drills guard which bugs
The numbers are those of [the outside checks' bugs](../runs/outside-checks.md#bugs-found).

| drills | bugs |
| --- | --- |
| `LONG_FIRING`, `RUN_OF_CRASHES`, `RUN_OF_CRASHES_SHORT_OF_MEMORY` | 5 |
| `STAGE_GIVEN_UP`, `EPOCH_WHILE_REDOING` | 7 |
| `POWER_RETURNS` | 8 |
| `PARTITIONS_RETURN` | 11 |
| `RISING_COUNT`, `SLOW_BACKUP`, `MANY_LINKS` | 6, 9, 13 |
| six named `SNAPSHOT_...` | 3, 10, 12 |
| `HALF_SAVED_BACKLOGS` | 25 |

`ROUNDS_WITH_A_HUB`, `AGGREGATES_IN_ROUNDS` and `EMPTY_RANGE_BESIDE_A_JOIN` are [three seeds](strict-checks.md#three-seeds) that once missed the deadline.
