# Checks that mean what they say

**The problem.** A review found that our checks had been eased when they failed. The simulator's deadline excused up to 18,000 s of
slow work. A drill that failed was left out. Three doctored records passed every checker, because promise 4 rested on the
cluster's own `lost_seconds`, and any second fault excused anything. We took each easing back, and mended what then failed.

## Three seeds

A seed means another run after any change to the engine, so these are written out in `RecordedFailures`: cluster, latencies, sizes,
program, rows and faults. Before any mend each drill failed, as its seed had. The deadline is 180 s after the last fault.

| seed | drill | seconds before | cause |
| --- | --- | --- | --- |
| 344 | `ROUNDS_WITH_A_HUB` | 333 | a recursion through an aggregate ran in rounds; each round found its hub again, and the last was run twice |
| ambush 845 | `AGGREGATES_IN_ROUNDS` | 435 | 30 rounds, each of which rebuilt every aggregate; the analyst asked twice |
| ambush 8,685 | `EMPTY_RANGE_BESIDE_A_JOIN` | 306 | 407 rows were joined with each other before a disconnected, empty range was tried |

The eased deadline had called these "slow workers doing honest work". All three were bad plans, and were mended in the planner. The drills now take 50, 77 and 13 s.

## A run of crashes with memory short

With a crash every 15 s, a query of 82 s had not ended after 20 crashes, in 8 seeds of 8. Each crash and return makes about six
partitions send a whole checkpoint, and four or five be restored while the others wait. When partitions take turns, nearly every row of an
exchange goes into a backlog, and those rows were kept for ever in case of a rewind. A whole checkpoint was therefore 9.0 KB against 3.2,
and took 4.5 s against 1.4. One crash in four met a partition that had no recent checkpoint yet.

| tried, each on top of those kept above it | seeds that fail | kept |
| --- | --- | --- |
| nothing | 8 of 8 | |
| several whole checkpoints at once; no handover during a replay; restoring several chunks in a step | 8 of 8 each | no |
| **a new checkpoint stream leaves out rows that were fired before every partition's checkpoint** | 5 of 8 | yes |
| short generations after a rewind | 5 of 8 | no |
| no handovers at all, so that partitions pile up on a few nodes | 6 of 8 | no |
| **small batches of a backlog are coalesced when they are saved** | 2 of 8 | yes |
| **handovers are 30 s apart during a long stage** | 1 of 24 | yes |
| a returning node gets no checkpoint until the main backup has one | 1 of 32, but 15% slower | no |

Without the first of the three, 20 of 24 seeds fail, and without the second, 7. The alternatives were experiments of a few lines, and were not committed.
Whole checkpoints in parallel also passed once the others were in, but we distrusted that: the simulator charges a step for at most 64 rows, so
some of their work was free. Our first guess was that rewinds filled the backlogs with duplicates, which proved a small part.

Other changes then took it back to 5 of 32. Partitions that have lost their backup now write their checkpoints before those that only prepare a handover.

**The margin is thin.** The query takes about 237 s of the 315 allowed, and 1 seed of 64 still fails (seed 10; [since mended](runs-of-crashes.md)). A crash costs this small
cluster about 10 s, mostly because all wait while one partition is restored, and because a handover rewinds as a crash does.

**What it costs.** A rewind to before the discarded rows must go back to the start of the stage. That takes a second crash, or a checkpoint that
lost its end; `DISCARDED_ROWS` does it. Rows are discarded only when a stream starts afresh, since a power cut to every machine
would otherwise always find the checkpoints too old. So a fault-free stage still keeps them all. With ample memory the same drill takes 144 s where it took 136.

## Promise 4 from outside

A query that meets a crash is now compared with the same query without faults. The simulator builds a twin cluster for that, and only
if the query took over a minute, so it costs next to nothing. The fault runner uses an undisturbed run in the same record, and
presumes the worst if it has none. [verification/README.md](../../verification/README.md#how-promise-4-is-judged) has the rules. Counting the joins that are
repeated was considered, but that count too is the cluster's word, and it misses time in which nothing is done.

**It found a bug at once.** In `INSTANT_RESTART` the query was recovering for 7 to 12 s, and ended 64 to 74 s late. The restarted node had become
the only backup of its old partitions. An owner and its only backup could not change places in a long stage, so the node stayed idle to the end.
A third node now holds a checkpoint while they swap. With only two hosts they still wait.

Past a seed's second fault, 2 of 2,000 seeds reported a loss of over 60 s in a query that was seconds old. Leaders had restarted several times, and each guessed
30 s of outage from a wrong wall clock. That flaw in the metric remains. The simulator counts a report for no more than the query's true age, except after a lone crash.

Checking every report also showed a recovery that never closed. It waited for a stage with the title of one that had been given up, and the planner
had regrouped that stage. Any stage that derives one of its relations now counts.

## A wrong start under load

The fault runner starts all coordinators on empty folders while the clients work. In its first run, a worker that had rightly stayed out of the new cluster
still passed its clients' requests to the new leader, and told them that their queries did not exist. A load would have gone to the wrong cluster.
A request now names its node's cluster, and another cluster's leader answers "unavailable" (`REQUEST_AFTER_WRONG_START`). A client that asks one of the wrong
coordinators itself is still answered by the wrong cluster, so the runner keeps its clients away meanwhile.

## Older rows and the sender's combiner

[Recovery](recovery.md) says that a row of an older generation must not be dropped for a newer twin. No seed noticed when it was. We now think
that none can in most stages: the twin's own cause is later than the rewind, so it fires again. But the partition claims to cover a row that it lacks,
and every argument about recovery rests on that claim. `OutboxTest` holds the rule itself, and a planted flaw may now name a unit test as what catches it.

## Planted flaws that do not depend on luck

Twelve flaws were caught by at most 2 of 8 seeds of their series, half of them by none, and the test searched up to 20,000. Seven now name a unit test, which
catches them every time. Four have new drills, and most others that used random seeds now use a drill: those catch them in 7 or 8 seeds of 8. The weakest that remain
are `REWIND_NEEDS_DISCARDED_ROWS` (4 of 16), and two at 3 of 8. The search stops at 300 seeds. `NARROWED_JOIN` stopped catching its flaw when the planner was rebuilt, and we have not found why.

## The timetable that was changed

On real machines a leader was paused for 67 s just before a restarted coordinator could vote, and everything stalled. The timetable was then
made to keep its gap of 8 s. **With three coordinators it still stalls,** until the leader resumes. A restarted coordinator cannot tell whether its disk is
old, so it must not vote before it has caught up, and one voter is no quorum. Five coordinators ride it out.

The new [timetable](../../deploy/fault-check/README.md) keeps no such gap, and the local runner makes this very case, in which everything must resume by itself.
It is recorded as two machines away at once, so its time is an excuse, and the verdict counts it. The scripts' faults of processes and folders were
tried on four nodes of one machine. Those of clocks, networks and full disks need root, and were not tried then.
