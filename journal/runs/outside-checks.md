# Checks on real machines: earlier runs, and the bugs that they found

**Overtaken.** [The check of 0.2](check-of-0.2.md) and [its runs on machines](release-0.2-on-machines.md) are later.

[verification/README.md](../../verification/README.md) describes the check. Classes have their names of the time; see [renaming](../decisions/renaming.md).

## The run on `265a047c`

[The results](verdicts-before-0.2.md#results-on-real-machines) have the counts. It had the seed and the first 16 minutes of faults of [the run on `711e7863`](#the-runs-on-eb54b3a0-and-711e7863), and was not repeated.
It completed 27 queries a minute, where that one did 44. Its hosts were busier; we did not separate that from changes to the engine.

- **Bugs 26 to 29 did not come back:** no exit, at most 412 of 448 MiB, no refused load and no honest query that failed.
- **Bug 30's own sequence was not played again,** since no node took itself for the leader when the pause was due. We paused the leader and another coordinator together for 49 seconds instead, and no epoch had fewer than 20 nodes.
- **Bug 31 is open,** and broke `MachinesComeAndGo`. From reading `HandoverScheduler`, no handover is made while any long stage seals, and each fault chooses the targets afresh. We did not test that this is the cause.
- **`CrashesCostUnderAMinute` was broken twice,** by `oversized-components` (141 seconds, 77 explained) and `oversized-set` (65 seconds, no run to compare with). We left the verdict as it is.
- **The worst excused case** was one `long-paths` query that met three partitions and the pause of two coordinators within 130 seconds. It was seen recovering for 158 seconds, and took 183 longer than the 40 that it needs.
  The other excused times were 64 to 182 seconds, for long paths, lineage, components and the `bulk` and `oversized` queries. An outage still excuses a flat minute and the work before it, which is generous.

In the 25 aimed runs below, two `components` queries were also counted as losing 81 and 117 seconds for want of a run to compare with. The one that we read had met one pause, and reported 7.

## Why a wrong answer was missed, and what now finds it

The run on `78901a43` met [the bug in restoring backlogs](#the-run-on-78901a43) and passed it. There were three reasons.

- **The load was spread too thin.** The bug loses rows only if a restored backlog still has some waiting. `bulk` held at most 80 million rows on 24 nodes, of which three took turns;
  the wrong answers came from 60 million on four that all did. We infer that the backlogs were short, so that the bug showed as a stage that would not end.
- **Only sets outgrew memory,** and the other heavy queries derive most rows many times, which makes good a lost one.
- **The symptom was excused.** Every partition and further crash excused a flat minute, so faults every 25 seconds could excuse anything. The 174 lost seconds were seen and passed.

The `oversized` analyst now outgrows memory with eight kinds of store and stage, and derives hardly a row twice. A further fault excuses only the recovery that the cluster reports for it.
We took the mend out again to see whether that is enough. Each run had three or four nodes of 448M that all take turns, 12 to 45 million rows, and 15 or 16 kills and pauses.

| engine | runs | with a wrong answer |
| --- | --- | --- |
| `120a6bf8` without the mend | 8 | **4**: counts, components, and `min` twice |
| `120a6bf8` | 14 | 0 |
| `46d968b2` (one run `a2e6832a`), also with appends, clustered loads, hubs, empty disks and second crashes; 771 answers | 25 | 0 |

So one run finds such a bug about half of the time. We have not shown that the mixed load on 24 machines would. We found no relative of it.
Most of these runs break `CrashesCostUnderAMinute` by the time until a new answer, which means little when every query is large. But with a crash every
ten seconds on `120a6bf8`, single queries took up to 160 seconds longer than their 17 to 34: they hardly advanced until the faults stopped.

## The runs on `eb54b3a0` and `711e7863`

These were made to find defects while they could still be mended. There were 24 machines of two cores. Nine nodes had 448M, six of them taking turns, and the rest 2G.

| engine | minutes | faults | queries | complete and exact (after a recovery) | what failed |
| --- | --- | --- | --- | --- | --- |
| `eb54b3a0` | 28 | 45 | 2,354 | 1,759 (273) | bugs 26 and 27 |
| `711e7863` | 21, cut short | 25 | 1,263 | 920 (121) | bugs 28 to 31 |
| `a2e6832a` | 5, cut short | 7 | 376 | 264 (42) | nothing so far |

No answer was wrong or partial, no acknowledged load was lost, and no snapshot went back.

26. **Small nodes ran out of heap** four times, and an honest query failed for it. Two dumps showed 34 MB of send buffers each. The heap now has one budget.
27. **A leading node of 448M held 480 MiB.** Freed native memory is now trimmed; that this was the cause is a guess.
28. **The new bound on the catalogue refused 5 of 504 honest loads,** when many analysts loaded at once. Others' open loads now only delay a load.
29. **The new budget failed `components` three times** for its send buffers. An ordinary stage is no longer charged for them.
30. **A leader evicted all 23 other nodes.** It had been paused for 49 seconds while there was no quorum, was elected again, and was slow to read their answers. They were back within
    20 ms, but it now owned all 144 partitions. A leader now [waits longer](../decisions/failure-detection.md) before it evicts a majority.
31. **Partitions come back slowly on a busy cluster.** After that eviction two small nodes did all the work, and 340 seconds later only 9 partitions had left them. One query lost 186 seconds.
    A drain, during which a node lost power and another was cut off, still had one of eight partitions to move after 150 seconds. **This is open.**

One more query was counted as losing 73 seconds, because the run was stopped before it could be repeated without faults.

**Flaws of the check itself,** all mended. `NodesDieOnlyWhenKilled` now hears of every exit from whatever starts the nodes, and found those four. A pause or a partition no longer explains a new process.
Killed leaders stay down for the planned time. A slow query was repeated after its data had changed, which could have passed for a wrong answer.

## The run on `78901a43`

The last run had 1,660 queries, of which 1,263 were complete and exact, 288 of them after a recovery. There were 24 virtual machines of two cores and one for the clients.
Six nodes had `--memory 448M`, three of them with `-Daccrete.page-cache=0`, and the rest 2G. Two analysts are new: one appends to deep forests, and one replaces and drops relations.

| engine | seed | minutes | faults | what failed |
| --- | --- | --- | --- | --- |
| `0209b8d7` | 1 | 15 | 36 | nothing |
| `0b98755a` | 2 | 10 | none met a node | **void**: we packed the build without the `jre` that the launcher had begun to look for, and noticed late |
| `ef6ab034` | 2 | 8 | 18 crashes, clock jumps and disk faults | nothing |
| `78901a43` | 1 | 20 | 48 | **`RefusesOnlyWithCause` and `CrashesCostUnderAMinute`, once each** |

That is short of the hour that we wanted. The last run had the first one's seeds, and was not repeated. Later commits, which change when partitions take turns, how much memory
admission claims and when timelines are saved, were not checked.

**Since mended: the heap's limits added up to more than the heap.** A node with a heap of 128 MiB ran out of it ten seconds into a flood of symbols, while fetches waited there and another
node's disk did 20 operations a second. It answered one fetch with a final 500, and exited. A second such node exited too, and a third later ran out while `long-symbols` ran, and only closed a connection.
We have no heap dump, so the cause is inferred: send queues may take half the heap, symbols a third, and received checkpoints, request bodies and answers an eighth each. One budget for all
of them should mend it. We made no change, since we could not have checked it, and the simulator has no heap to run out of.

**Mended: "a message was lost", every five seconds.** One `bulk` query recovered from it 24 times in under three minutes, most of them with no fault in force. Each recovery reported under a second, yet the query took
199 seconds. It happened twice more, to a later such query. The small nodes' partitions began to take turns 125 times in those minutes, so we guessed at a credit deadlock between nodes that take turns. That was wrong.

The same query with 60 million rows on four local nodes of 448M, one of them killed and restarted, **gave a wrong answer** in three runs of three: 3,406 to 13,643 rows were missing.
Since `690f8425` small batches of a backlog are saved together, so a checkpoint's chunk can end inside a batch. If that batch was merged just then, all of it was counted as saved and merged,
and a restore dropped as many rows from the front of the saved backlog. That lost rows which were still waiting. If none were, the backlog had a negative length. A node with ample memory never adds to a backlog,
so its worker was then never idle and never had work, in every later epoch, until the partition moved.

The drill `HALF_SAVED_BACKLOGS` has one small node among large ones. Without the mend, 6 of its 16 seeds recover from "a message was lost" every five seconds for ever. With it none does, and the three real runs are exact.
The logs of the first run are gone, so that this was its cause is inferred from the symptoms. Random seeds missed it because all their nodes are short of memory or none is, and their checkpoints close within a few steps.
A backlog now refuses to drop rows that it does not have.

**The 64 seconds** began when the cluster came back from a power cut to every machine. The checker saw no status during the cut, so it did not connect the two. We left the verdict as it is.

**Flaws of the check itself.**

- `NodesDieOnlyWhenKilled` accepts any fault between two sightings of a node, so a power cut 20 seconds later hid both exits. We found them in the logs.
- `follow-timetable` writes a line for each machine when all are killed, and each line excuses a minute. We merged them into one before checking.
- A machine asks whether it leads only when the fault is due, which takes seconds under load. So most killed leaders were back in 0.2 seconds, and once two leaders in a row were killed.
- 13 disk faults were skipped, mostly since a copy was already missing. Only the last run had old disks.
- Losing a machine was played by cutting it off and cutting its power for 70 seconds. It came back empty in the first run, and with its disk in the last, when a copy was already missing.

## The run on `4efa36d`

This check ran on commit `4efa36d`. **Two clusters ran side by side for 38 minutes each**, so no one cluster
ran for an hour. Each had 24 virtual machines with one node on each, a 25th that was added under load, TLS, its own machine for the clients, and its own
record. One had machines of two cores. The other's had one, which the network's tunnel shared. Six nodes had `--memory 448M` and the rest 2G.
Three of the six were "pressed": made to act as if memory were short, so that their partitions took turns. Data sets had up to 20 million rows.
The seeds of the load and of the spells were those of the check that [failed at `088de1b`](#earlier-runs). Which nodes its partitions cut off, and
how bad its links and slow disks were, had not been recorded, and were chosen afresh.

A fault began about every 15 seconds, and most were undone within 10. Kills, pauses, clock jumps of two hours and
harm to disks were drawn for each cluster separately, in four spells of about six minutes that were nothing but
crashes until their last 40 seconds. All 183 that were planned were struck.
Partitions, bad links, power loss and destruction fell on both clusters at once, between the spells.
A bad link lost a tenth of one node's packets and delayed the rest by 100 to 150 ms; a slow disk did 20 operations a second. One full disk was allowed
to cost time, and to fail nothing.

**All 20 checkers passed on both clusters.** No answer was wrong or partial, no load was lost, no snapshot went back or vanished, no
single crash cost a minute, no query failed without a cause of its own, no node died unharmed, and everything ended once the faults stopped.

| | two cores | one core |
| --- | --- | --- |
| faults (of those, aimed at the leader) | 113 (25) | 112 (30) |
| ...kills; second kills during a recovery | 27; 15 | 29; 14 |
| ...pauses of up to 12 seconds; of about 70 | 14; 5 | 15; 4 |
| ...two-way, one-way and partial partitions | 3, 3, 2 | 3, 3, 2 |
| ...lost and delayed packets; clock jumps | 2; 4 | 2; 4 |
| ...power loss of one machine; of all | 2; 3 | 2; 3 |
| ...machines destroyed and replaced | 1 | 1 |
| ...old, empty, corrupt, slow and full disks | 8, 7, 8, 2, 4 | 7, 7, 7, 2, 4 |
| ...nodes stopped and wiped after a drain | 3 | 3 |
| besides: machines added, drains, drains taken back | 1, 3, 3 | 1, 3, 3 |
| requests | 317,576 | 214,880 |
| loads, all acknowledged | 2,006 | 1,001 |
| snapshots read in progress | 3,503 | 2,189 |
| queries | 3,306 | 1,596 |
| ...complete and exact (of those, after a recovery) | 2,525 (458) | 1,197 (363) |
| ...cancelled; failed where there is no answer | 193; 588 | 129; 270 |
| stages with sliced hubs (of those, recovered) | 611 (79) | 345 (72) |
| seconds that complete queries took: median, 90th percentile, worst | 2.2, 12, 66 | 4.2, 39, 246 |
| `lost_seconds` | 0.9, 2.5, 16 | 1.7, 5.4, 27 |
| seconds seen recovering | 0.0, 1.7, 28 | 0.1, 3.7, 38 |
| seconds from a crash to a newly submitted query's answer | 3.4, 7.4, 10 | 5.4, 11, 25 |
| times over 60 seconds | 0 | 0 |
| most anonymous memory of a node with 448M; with 2G | 363; 1,416 MiB | 339; 890 MiB |

Times that overlap a fault other than a crash are left out of the table, as they always were. On two cores they reached 36 seconds.
**On one core, one power cut to every machine cost three queries 68 to 91 seconds.** Two of them had lost both copies of a derived table, and a bad link
followed 47 seconds after the cut. That is more than the one crash that is promised. But it is the same kind of event that failed the two-core cluster at `088de1b`,
and the checker would have counted it again (64 and 69 seconds) had the bad link not overlapped it.

On the same commit, **2 of 100,000 [simulator seeds](../decisions/drills.md#the-long-run) failed**. Both missed the three minutes in which everything must end, with slow queries that were
still making progress. None gave a wrong answer, lost a load or took a snapshot back. The [main benchmark](performance-of-0.1.md) ran on it too.

**One change to the engine is newer than these checks.** `fb02a75` bears longer with a slow host that has 16 or more nodes, which no host here had.

**What this does not show.**

- **That the slowest machines keep promise 4.** These hosts seem to have been less loaded than those of the failed check: on the same day even the old build passed
  a short run. With a busy loop taking 40% of every core, the old build broke the promise seven times in five minutes, and a nearly final one
  [once in six](../decisions/overload.md#runs), with 62 seconds.
- **That a run of crashes always costs under a minute.** With one every 15 seconds on 24 simulated nodes, [1 seed of 60](../decisions/drills.md#a-crash-just-after-a-handover) lost 67.
  Two coordinators that are away together stall everything until one is back.
- **Real memory pressure.** The pressed nodes' machines had memory to spare. [Separate runs](sharing-runs.md#memory), not checked by these checkers,
  lost 17 to 50 seconds to one crash.
- **The institute's sizes.** A loss during a large index build [ends it later](../decisions/recovery.md#what-an-epoch-costs-an-index-build) than `lost_seconds` says.
- One machine's disk was harmed at a time. It was emptied, rolled back or corrupted only while the cluster said that
  everything had two copies. Losing more than can be survived is left to the simulator.
- When two nodes are down together, a partition that they both held [loses its checkpoint](../decisions/recovery.md#when-both-holders-go), so a running
  recursion is redone, although their disks come back in seconds. Promise 4 is about one crash, and no checker objects unless `lost_seconds` passes 60.
- The load is fixed, but its timing is not, so no run is a replay of another.

## Earlier runs

The first three had eight clients and only short queries. From the fourth on the load was as it is now. Most of those before `088de1b` were
cut short to try the next commit, as were the last two, so they cannot show whether everything ends. No run had a wrong or partial answer, a lost load, or a
snapshot that went back. The worst losses are the largest that we noted, and some overlap a partition.

| commit | cores | minutes | faults | queries | worst `lost_seconds` | what failed |
| --- | --- | --- | --- | --- | --- | --- |
| `622d6a8` | 2 | 9 | 32 | 812 | 3 | bugs 2 and 3 |
| `9df7bd7` | 2 | 7 | 31 | 592 | 4 | bug 3 |
| `1a5e356` | 2 | 10 | 44 | 775 | 7 | nothing, but a weakened runner could not have seen bug 3 |
| `a2648ef` | 1 | 11 | 30 | 290 | 84 | bugs 5, 6, 7 and 8; a clock jump happened to excuse the 84 |
| `8ac3ae3` | 1 | 9 | 27 | 65 or more | 193 | bugs 9 and 10. By mistake two leaders in a row were struck, leaving no quorum |
| `0834c97` | 1, pressed | 7 | 20 or more | 110 or more | 143 | bugs 5 and 11 |
| `be698fc` | 1, pressed; twice | 7, 7 | 24, 25 | 66, 110 | 144, 125 | the 60 seconds; bug 12 |
| `1f7e471` | 1; and pressed | 8, 8 | 17 or more | 55, 86 | 38, 28 | the 60 seconds, by the clients' clock |
| `0253dbd` | 1; and pressed | 19, 10 | 53, 29 | 112, 103 | 152, 38 | the 60 seconds; bug 14. The first was last checked in full at 10 minutes |
| `0253dbd` | 2 | 8 | 27 | 276 | 36 | nothing |
| `088de1b` | 1 | 35 | 95 | 448 | 108 | **the 60 seconds, 31 times** |
| `088de1b` | 2 | 35 | 98 | 1,490 | 63 | **the 60 seconds, twice** |
| `6c934ce` | 1, pressed | 21 | 42 | 891 | 39 | nothing; other seeds |
| `1eeda22` | 1, pressed | 10 | 39 | 298 | 77 | **the 60 seconds, four times** |
| `185c6d2` | 1, pressed | 27 | 71 | 1,303 | 21 | nothing; stopped for bugs 18 and 19, which it had not met |
| `185c6d2` | 2, pressed | 27 | 73 | 2,255 | 25 | the same |

- **At `088de1b`, on one core,** ordinary crashes broke the promise. A long query was still redoing one crash's work when the next
  came, and all the clients could be waiting at once: a new answer took up to 121 seconds. That is bug 15.
- **On two cores** both breaches were one event. After a power cut to every machine both copies of a derived table were
  gone, so a stage of 54 seconds was begun again. That is bug 16.
- **At `1eeda22`** all four were one event. The leader was paused for 67 seconds just before a restarted coordinator could vote, so there was
  [no quorum](../../docs/operations/repair.md#a-coordinator-that-is-gone). **The system would still stall there.** The timetable leaves 8 seconds between that restart and the pause,
  but each machine counted from the start of its own script, and one ran 4 seconds late. They now count from one instant, with the same seeds and
  gaps; someone else checked that change. Two other queries in that run lost 65 and 69 seconds after two leaders in a row were killed, which a full disk happened to excuse.

## Bugs found

1. **The list of queries showed a `.printsize` relation as an output**, which could not be fetched. The simulator
   catches it as a planted flaw.
2. **A coordinator with a corrupt disk never came back.** The damage had cut its log short of its snapshot,
   and Ratis spun on the gap without a word. Such a log is now set aside like any other damaged one
   ([journal](../decisions/coordinators.md), `BadDiskTest`).
3. **A snapshot's pages were "not found"** when a partition cut off both holders of a part. It is now kept until it
   expires, and its pages are `unavailable` meanwhile. The simulator catches it as a planted flaw.
4. **An emptied coordinator sometimes never came back.** It was sent a second snapshot while loading the first, and
   Ratis forgot it. The second is now refused until then (`BadDiskTest`).
5. **A long query never caught up with a run of crashes.** It seems that one vertex's edges took most of a minute on
   a shared core, and every crash began them again. A long firing now parks its half-joined rows.
6. **A count that a rule only tests joined again at every rise**, so one query took 856 seconds. It now joins once.
7. **`lost_seconds` left out a stage that was given up**: it said 11 where a stage of 199 was begun again.
8. **Links to a process that had lost power broke one by one**, up to 18 seconds later, and each cost a recovery.
9. **Checkpoints swamped a slow follower.** Every unconfirmed piece was sent again each second. Links overflowed, each
   overflow cost an epoch, and every query stayed in recovery with no fault in force. Five of the six small nodes ran
   out of heap and died. A piece is now repeated only when it is missing (`StreamerTest`).
10. **A client's repeats of one request took 30 snapshots**, which pushed out the one that it was handed. Requests
    that wait together now share one.
11. **Nodes that came back stayed idle** while faults went on, since every handover waited for all the others.
12. **Snapshots expired early.** In 4 of 100,000 simulated seeds, a restarted leader trusted a wrong wall clock. One
    also vanished on real machines where no clock had jumped. That record was lost, so **its cause is not certain**. The simulator
    has since shown a way: a node that could not hear the leader repeated one request for 12 seconds, and each repeat took a snapshot.
    Repeats now get the same one, and snapshots that show nothing new do not count towards the 16.
13. **A busy worker sent a flood of tiny packets**, which took most of a one-core machine. It now flushes less often.
    On real machines that made no difference that we could see.
14. **Clients made a slow cluster slower.** In five minutes they sent 11,000 probes to the leader, and gave up and
    repeated two load tasks in three. Their patience now grows with the delays that they see.
15. **An overloaded node left little of its core to the query.** It ran two workers on one core, spun while it waited and sent 15,000 packets a second, and
    the leader's own worker held everybody up ([journal](../decisions/overload.md)).
16. **A power cut cost a long stage its indexes and checkpoints**, which had never been synced. They now are, after 15 seconds
    ([journal](../decisions/recovery.md#when-both-holders-go)). A derived table can still be lost so, as the last check shows.

Of the first fourteen, all but 2, 4 and 14 are [cases in the simulator](../../verification/simulator.md#drills), which fail when the fix is taken out. For 8 and 9 it
tests the node's part, against a model of the links. It runs neither Ratis nor the client, so tests of their own guard the other three:
`BadDiskTest.itCatchesUpWhenItsLogEndsBeforeItsSnapshot`, `itCatchesUpWhenASecondSnapshotComesWhileItLoadsTheFirst`, and `RosterTest`.
Bug 16 has the drill `BLACKOUT`. Bug 15 has no case, since simulated nodes do not compete for a processor.

### Bugs that this check missed

Faults at random times are a poor way to find short windows, and random programs seldom have the shape that a rewrite looks for.
These were found by aiming a fault, by the simulator, or by reading. All are fixed.

17. **A wrong answer.** In `0834c97` and `be698fc`, components of a sparse graph were wrong if a node crashed while their first stage was being sealed
    ([journal](../decisions/components.md#a-wrong-answer-on-the-main-branch-for-half-an-hour); drill `LINKS_SEAL`).
18. **A lone crash just after a handover cost up to 149 seconds**, since the new backup had only an old checkpoint. So could a restart that was
    quicker than the eviction ([journal](../decisions/overload.md#handovers-without-a-checkpoint); `CRASH_AFTER_HANDOVER`, `INSTANT_RESTART`).
19. **Two dictionaries of symbols were mixed** if a node was evicted and admitted again within one step of its worker. We saw only failed
    queries, but it could have given wrong symbols ([journal](../decisions/drills.md#two-dictionaries-of-symbols); `BRIEF_EVICTION`).
20. **A wrong answer.** A `min` or `max` rule with two heads could lose half of its rows, with no fault at all. Another shape of rule made the planner throw
    ([journal](../decisions/planner.md#a-wrong-answer-that-random-programs-missed); `PlannedMutantsTest`).
21. **`lost_seconds` said too little** when a second epoch fell into a redo ([journal](../decisions/drills.md#lost_seconds-said-too-little);
    `EPOCH_WHILE_REDOING`). So the figures of all runs before `185c6d2` may be too low.
22. **A crash cost 466 seconds when memory was really short** ([journal](../decisions/spilling.md#a-crash-while-partitions-take-turns)).
23. **A node restored a checkpoint that another build had written**, and failed the stage. It now reads only its own build's.
24. **A leader whose disk was backed up committed nothing, and was not replaced** ([journal](../decisions/coordinators.md#a-leader-whose-disk-is-backed-up)).
25. **A wrong answer, or a stage that never ended.** A restored backlog dropped rows that had never been merged
    ([above](#the-run-on-78901a43); `HALF_SAVED_BACKLOGS`).

**Seen, and not explained.** At `8ac3ae3` a leader committed nothing for 13 seconds, on overloaded machines, and so was 10 seconds late in
acting on a kill. That run's logs cannot show whether bug 24 was the cause.
Once, at `65ac9f2` on a very busy machine, two of `LibraryOnClusterTest`'s three nodes exited after an eviction. The test deleted their logs, which it
now keeps. Five reruns and about 90 forced evictions did not bring it back, and no node died unharmed in the checks above.
