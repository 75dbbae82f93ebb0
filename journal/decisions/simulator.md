# The simulator: what it found, and what it took to make it find things

**The problem.** Some mistakes in termination and recovery give a wrong answer once in thousands of runs,
and only if a crash falls into a window of milliseconds. Tests on processes cannot run that often or replay
a failure. [verification/simulator.md](../../verification/simulator.md) says what was built; this is how it went.

## Choices
- **Whole nodes, judged from outside.** It could have driven the engine alone, behind a stand-in for the
  control plane. That was the fallback and was not needed. Six of the eight bugs below were in the control plane.
- **Consensus is a model.** Ratis has its own threads and clocks, so it cannot be seeded. The model commits
  twice, fails after committing, and lets deposed leaders carry on. Ratis itself is tested on processes.
- **Flaws are source edits,** compiled and loaded by the test, so production code has no switches for them.
- **Catching seeds are not recorded.** Any change to a frame or a timer moves every schedule. The test searches.

## Bugs found
| what a user would have seen | cause | how it showed |
| --- | --- | --- |
| a query that should fail with an overflow was **complete** | the planner reads a fault's code from a one-row table's sample, and samples took one row in 16 | 42 of the first 200 calm seeds |
| the same, when the faulty value picks the group of a `min`, `max` or `mean` that is empty | the join dropped the row before the fault was met, so the rule was never audited; such rules now always are | 1 of 1,000 calm seeds |
| a load never committed after two disks were lost one after the other | an open load's blocks were not repaired, nor counted as under-replicated | 4 of 8,000 seeds that only loaded |
| a recovery was said to have cost 1,020 seconds | a new leader took the cluster's time from its own wall clock | 2 of 300 |
| a repeated submission ran twice | the same jump expired the request's receipt | 1 of 300 |
| fetching a snapshot never ended | the query had failed and its parts were gone, which was reported as "try again" | 17 of 3,000 |
| a query stayed `recovering` for ever though its input was destroyed | it was waiting for another query's index, and only that one was called `stalled` | 2 of 100,000 |
| a load failed, before it was acknowledged, after two disk losses with a full repair between them | a block whose holder restarted while it was being stored was taken to have two copies | 1 of 100,000 |

Seeds also showed wrong components for a few minutes, while a change had broken `Merge.FIRST`. No seed has found a fault in the termination or recovery rules.

## Mistakes in the simulator itself
- Its leader could step down during a short cut without the log electing another: 109 of 4,000 seeds hung.
- It took a status as settled while a destroyed node was still listed as up.
- One seed drew a worker that did about 3,000 rows a second, so a healthy query took 110 seconds and
  the second missed the three-minute deadline. The deadline stayed. At first slowness was made to end after 30 seconds, which
  would hide a livelock that only slow workers meet. With endless slowness back, 3,000 seeds passed, and after other changes 2 of 800 failed: they needed 346 and
  1,330 seconds of honest work. Excusing all time spent on rows was too lax, since it excused wasted work on brisk seeds too.
  Then only the time that they took beyond brisk ones was excused. That too [has been taken back](strict-checks.md).
- It demanded that ending a drain succeed for a node that had been drained and then lost. Such a node
  has left the cluster by design, and "there is no such node" is the right reply. It is accepted only if the
  committed log shows that the node left in just that way (`Departures`).

## Planted flaws
The first version, with one to six faults of any kind and one pace for all agents, caught only the blunt
ones. We had expected more seeds to do the rest. What helped was working out the schedule that each flaw needs:

| added | why | effect |
| --- | --- | --- |
| waves with a delay of their own; links that lose one frame and say so late | an epoch must start while the uncounted frame is missing | one wave to terminate: 0 of 300 to 4 of 500; draining past a buffer: 0 of 300 to 9 of 500 |
| storms: eight crashes in one slow recursion, with checkpoints cut short | the second crash must fall inside the first one's redoing | missed rewinds: 0 of 500 to 3 of 200 storms; unsaved stamps: 0 of 500 to 2 of 2,000 |
| recursions over trees, where each fact has one derivation | otherwise another derivation hides the loss | narrowed rows: 0 of 600 to 6 of 800 storms |
| a check in the engine that no batch arrives for a drained generation | see below | one wave to drain: 0 of 2,000 storms to about 1 in 500 races |

**One wave to drain** never gave a wrong answer, in some 4,000 seeds. It is not harmless: with a probe in
place, the single wave declared a generation drained too early in 5 of 600 seeds. A wrong answer needs that
very batch to be lost as well. So the engine now fails the stage if a batch arrives late, which costs one comparison a batch.

**Counting only a generation's own batches** is harmless here by itself, because the next generation is not
announced until the last has drained. The planted flaw removes that rule too.

Seeds that catch each flaw, out of 300 of the kind that the test searches, at commit c133639:

| flaw | caught | | flaw | caught |
| --- | --- | --- | --- | --- |
| idle check without counts | 178 | | facts made pending again not checkpointed | 1 |
| survivors do not fire again | 189 | | one wave to terminate | 5 |
| sent-cache outlives its epoch | 138 | | missed rewinds forgotten | 3 |
| `covers` set before draining | 262 | | one wave to drain | 1 |
| drains while a sender buffers | 229 | | narrowed rows remembered as sent | 0 (6 of 800 before) |
| earlier generations not counted | 92 | | snapshot ignores its predecessor | 17 |
| an old epoch's messages counted | 25 | | parts are not synced | 11 |

The three flaws of draining are now mostly caught by the engine's check; before it, they gave wrong
answers in 17 of 100, 103 of 800 and 2 of 100 seeds. Four flaws were caught only a few times in a thousand, so
a real mistake of that kind could have passed the 2,000 seeds of one test run. [Drills](drills.md) now aim at them.

At commit 6711bd3 the first catching seeds, down the left column and then the right, were 1, 2, 2, 1, 8, 3, 11
and 1436, 546, 440, 1730, 1540, 21, 9.

## The long run
Seeds 1 to 100,000 at commit 49395ca took 30 minutes on 12 threads of a busy machine, or 0.14 processor
seconds a seed. They held 145,228 programs, 311,950 faults, 304,066 complete queries and 463,391 partial
snapshots with rows in them.

**No answer was wrong, no acknowledged data was lost, and no snapshot went back. Nine seeds failed:**

| seeds | what | since then |
| --- | --- | --- |
| 10899, 48029 | the query that never said `stalled` | fixed, with a test of its own |
| 52899 | the load that failed with a block gone | fixed, with a test of its own |
| 46749, 67655, 72289, 76427, 88266, 98009 | the simulator's mistake about drains | corrected |

Each passes on that commit with its fix applied, though the fix for 52899 also changes the schedule.

The 100,000 were then run at `1a5e356`, and again at `b48b2b8`, after rows in exchanges came to be parked.
**No seed failed in either.** The second took ten minutes on 28 threads, with 316,314 faults, 301,247 complete
queries and 459,410 partial snapshots with rows in them.

With `--nodes`, 100 seeds of 40 nodes passed, and one seed each of 100, 300 and 1,000 nodes. The last lost
its leader mid-query, and took 35 seconds and 5.4 GB.

## Enough of each fault

`SimulationTest` demands that each kind of fault is injected 20 times. How often a rare kind is drawn shifts with every change of timing, and at `9fabd94e` the 2,000 seeds had `REPEATED_PAUSES` only 18 times. Every seed kept every promise.

We first ran 3,000 seeds. A second reader rejected that, since the test's other counts would then demand a third less of each seed, and we stopped the run unfinished.
The 2,000 seeds and those counts are now unchanged. Another 250 seeds take each kind in turn (`--each`), are held to every promise, and count only towards the 20.
