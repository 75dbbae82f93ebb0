# Recovering from a lost machine

**Overtaken in part.** [Large stages without recursion](stages-as-tasks.md) now repeat tasks, [planned moves](moves-by-backlog.md) rewind nothing, and [many stages take no checkpoints](when-to-checkpoint.md).

A query must resume, and not restart, at a cost that does not grow with its age. The design that we started
with says how: stamp each fired fact with a generation, stream changes to a follower, and after any fault
fire again whatever was stamped after the least generation that every partition covers.
[ARCHITECTURE.md](../../ARCHITECTURE.md) tells it as a story. This is what we changed, and what it measures.

## Against re-deriving and restarting

Commit `852edde` has the alternatives behind a switch, and the next commit removes them. *Re-derive* takes no
checkpoints; survivors keep their state and fire all of it again. *Restart* takes none, and drops everything.

Forty copies of shortest paths over 16 million edges (`benchmarks/programs/long-paths.dl`, without its
`tries`), 4 nodes of 2 threads, a node killed at 70% of the fault-free time. Three seeds, in turn. The machine
was shared, at a load of 37 to 144 on 32 cores, so trust the joins more than the seconds. Every run of a seed
gave the same digest.

| | joins, fault-free | joins, with the loss | seconds, fault-free | seconds, with the loss |
| --- | --- | --- | --- | --- |
| **rewind** (kept) | 636, 636, 650 M | 653, 643, 657 M | 10.8, 16.3, 13.1 | 11.4, 39.2, 11.1 |
| re-derive | 638, 636, 645 M | 1,140, (missed), 1,076 M | 12.5, 21.7, 12.1 | 19.7, (missed), 21.8 |
| restart | 636, 640, 636 M | 1,071, 1,089, 1,121 M | 10.3, 12.9, 11.2 | 19.7, 23.7, 21.6 |

In the missed run the query ended before the kill. The 39.2 s run joined no more than the others; the machine
was at its busiest then.

A rewind repeats 1 to 3% of the joins. Re-deriving is no better than restarting, which we had not expected it
to match so closely: survivors' facts are nearly final, but firing them all *is* the work done so far.

## What checkpoints cost

They may slow a fault-free query by 15% at most. `852edde` with `ACCRETE_NODE_JAVA_OPTIONS=-Daccrete.recovery=REDERIVE`
takes none, and its child `e139c33` always does. They took four turns each on an idle machine, 4 nodes of 4 threads:

```
taskset -c 0-15 bin/benchmark --seed 7 --rows 64M --loss none --repeats 5 --workloads lineage,shortest-paths
```

| seconds: median and range | without | with | cost |
| --- | --- | --- | --- |
| lineage, first run | 10.47 (10.10 to 13.68) | 11.62 (11.12 to 11.67) | 11% |
| lineage, indexes kept | 1.76 (1.68 to 2.04) | 1.83 (1.67 to 1.99) | 4% |
| shortest paths, first run | 2.01 (1.81 to 2.09) | 2.05 (1.94 to 2.14) | 2% |
| shortest paths, indexes kept | 0.58 (0.54 to 0.61) | 0.60 (0.57 to 0.66) | 3% |

Every answer was exact, and the whole benchmark used 5% more processor time. These queries are short, and an index
build is not checkpointed at first, so a long query may pay more. The only longer ones compared are in the table
above this one, whose machine was too busy to tell.

## Does the cost grow with the query?

The same program on 4 nodes of one thread, a node stopped silently at a random point. `lost_seconds` runs from
the fault until everything is redone, and includes 1.5 s of waiting for the silence.

| query | facts | `lost_seconds` | whole query, s |
| --- | --- | --- | --- |
| 22.5 s | 22 million | 3.3, 3.5, 3.1 | 26.9, 28.6, 25.5 |
| 636 s, three losses in one run | 86 million | 3.9, 6.7, 5.9 | not run without them |
| 31 s, the machine at five times its cores' load | 22 million | 6.7, 2.6, 10.5 | 57.9, 33.0, 50.4 |

The first two had raised priority on a machine at a load of 60 to 200. The long query's digest equals that of a
fault-free run with one try an edge. The joins repeated do not grow with age, since a generation lasts a second
at most. Restoring does grow with a partition's state, which is why the second row is the higher.

## Work that waits in an exchange

A generation drains only when every row that it sent through an exchange has been joined onward. Credit bounds
those rows in bytes, and not in work. If each meets thousands of rows where it arrives, one generation can stay open
for minutes, no checkpoint covers it, and a crash repeats all of it. We had not seen this: [on real
machines](scale.md) one such query was still recovering after 270 s.

Two remedies were only sketched. A window that shrinks when credit returns slowly would mistake a slow network for
heavy work. Having receivers report their work for each row avoids that, but reacts only after the first heavy
batch. What was built costs nothing until it is needed: when a generation has been draining for two seconds,
workers *park* the rows that reach them in a store, where they are facts like any others.

`benchmarks/programs/wide-exchange.dl` on a million edges with 1,500 tries, 4 nodes of 4 threads, a node killed at
13 s. One run each, on a busy machine; both gave the fault-free digest, for which 4.1 million joins are needed.

| | joins | `lost_seconds` | whole query, s |
| --- | --- | --- | --- |
| before | 5.7 million | 6.2 | 31.6 |
| with parking | 4.2 million | 0.4 | 19.3 |

The simulator reaches it often: with parked rows thrown away, 59 of 500 seeds failed. Parked rows are bounded by the
quota and not by credit.

## One fact with a minute's consequences

A firing is stamped only at its end, so every epoch starts it afresh. We had thought that harmless. Then a fault run on
24 one-core machines lost 71 to 143 s to single kills, in shortest paths with each edge tried 1,000 times. The same query
alone lost 1.1 s. The explanation that fitted was a vertex with tens of thousands of edges, too few to slice: on a core shared by ten analysts it
takes longer than the 14 s between faults, and so never finishes. With 40,000 tries, on 12 nodes killed every 13 s, one loss took 15.8 s and ended only with the next.

A segment that multiplies rows twice now has a *siding* before the second time. A firing that has gone on for a second
parks its rows there, which ends it quickly, and they fire as facts like any others. The four losses of that run then cost 0.4, 2.2, 2.7
and 2.9 s, against 1.1, 15.8, 2.7 and 0.9 (one run each). Resuming a firing from a saved position was considered; it would have to be checkpointed,
and means nothing for a join with a growing store. A `range` has no siding after it, since its rows could be too many to keep,
so one fact with a range of billions then cost as long as that took. Ranges are [now split](runs-of-crashes.md#one-fact-with-a-long-range).

## Checkpoints that choked their own link

The same runs found a collapse. An owner repeated its whole window of pieces every second until they were confirmed, although
the first copies were still queued. A slow follower so got more the slower it was. The link's backlog overflowed, which cost an epoch,
which gave every sender fresh credit and overflowed it again: 176 epochs with no fault in force, and five nodes of 448 MiB out of heap.

- An owner now sends a small reminder after the pieces, and repeats only those that the follower says it lacks.
- Pieces shrink with the heap, to 32 KiB.
- A checkpoint frame that is shed costs no epoch, since the stream mends itself.
- After three broken links in a row, the leader waits before the next epoch, from 0.25 s up to 4 (`Damper`).
- Connections to a process that has left are closed. After a power cut, each had swallowed frames for the next process, and cost an epoch.

Those one-core machines then proved short of time for packets. A busy worker flushed every 16 steps, which is a packet to every node, however
few rows had survived merging. From 17 to 48 nodes the interval now grows with the cluster: on 18 local nodes, writes fell from 332 a second and node to 178, at
the same speed. Letting those links rest, as a larger cluster's do, gave 317, and was dropped.

## What an epoch costs an index build

[On 1,000 nodes](../runs/scale-runs.md) one build took 183 s instead of 35, through a dozen evictions and returns. Reading the code, and
following builds second by second, gave these causes.

| what happened | now |
| --- | --- |
| A rewind knew which rows only the restored partitions lacked, but a second epoch forgot it. So a node's *return* had them sent to everyone. | The cursor remembers. A partition that was ever restored stays *behind*; before, those below the median were. |
| A handover followed a returned node's first checkpoint, which was 18 s old when it closed. | It needs a recent one. A stage that only moves rows sends a newcomer none, and a long seal is not interrupted. |
| Firing paused when the copy of a whole partition to a new backup took over 10 s. | It does not pause for that. |
| Rows that were being sealed were also checkpointed to a new backup, and a sealed index waited for its new second copy. | Neither. Repair makes that copy. |
| If a recovery took over 10 s, survivors would seal all their parts again, having had no chance to open them. Found by reading. | The 10 s start when they first ask. |

Four machines of two cores and 8 GB, `--threads 2 --memory 6G`, 600 million edges. The build scans for about 30 s and seals for 15.
One worker was killed. Each figure is one run, and every run gave the same digest. "Between" is `e6facea0` before it stopped waiting for an
index's copy. The builds ran one after another, not in turns, and they also differ by other work on main.

| seconds for the build; GB of rows sent by the query | `e8746b1` | between | `9db77b6f` | its `lost_seconds` |
| --- | --- | --- | --- | --- |
| no loss | 50, 41; 7.7 | 46 | 48, 47; 7.7 | |
| killed at 9 to 11 s | 85 | 82 | 104 | 18 |
| at 21 s | 88, and 96 an hour later | 80 | 106 | 13 |
| at 34 s | 57, in the seal | 54, in the seal | 97, still scanning | 14 |
| at 40 s, in the seal | not run | 63 | 70 | 11 |
| at 13 to 16 s, and back 4 s later | 108; 12.6 | 87; 8.8 | 87; 8.8 | 10 |
| at 13, 21 and 29 s, back 2 s after each | not run | not run | 101; 9.1 | 4, 1, 1 (too low) |
| at 34 s in the seal, back, and again at 42 s | not run | not run | 72 | 9, 1 (too low) |

- **Further epochs are now cheap.** Six of them cost no more than one loss. `lost_seconds` did not yet count what an earlier epoch had left to redo.
- **A rewind does not grow with the build's age.** It went back 9 to 14 s, because these machines' networks kept checkpoints that far
  behind. They also halve the scan's speed here, once they begin at 8 s.
- **A lone loss is no cheaper than it was, and in the last series it was dearer.** That series shared its hosts with 200 busy
  machines, and waited more for its disks, but we have not shown that to be the cause. Background fsyncs could be a part of it.
- **Most of a loss's cost here is not redone work**, so `lost_seconds` does not show it. The build ended 50 to 58 s late. Three machines
  did four's work, copied a quarter of the input and up to half of the rows again, and, being short of memory, sealed in 34 to 47 s instead of 15. That part
  grows with the data on a machine. It should shrink with the cluster, which we did not measure.

Two things were tried and taken back. Handing over as the next stage began (in `ec5dac24`) made that stage wait 11 s for the index's parts, since the new
owner had called itself ready before they existed. Never trusting a first checkpoint (`e6facea0`) could have starved handovers among many short stages,
so one that takes under 2 s counts.

## When both holders go

After a power cut to every machine, indexes and checkpoints could be gone, and a stage began again. `Writeback` now fsyncs both 15 s after
they are written, with nobody waiting. In the simulator's drill `BLACKOUT`, a query of about 150 s ended 18 to 29 s late in three seeds, 5 s of that being the outage; without
the fsyncs, 141 s late. This was not timed on real machines. A checkpoint's checksums include the build, so an upgrade reads none.

An index whose two holders were down was dropped at once, although its input was on the same two and nothing could be rebuilt. It is now kept until
its sources are back, and rebuilt only if it does not come with them.

**The stage's progress is still lost then**, in part for a scan and wholly for a recursion: the partition goes to a third node, which has no checkpoint.
Keeping it would mean holding up every query for the former backup, which may never return. We chose not to wait for what can be recomputed.

## Changes to the starting design

**Cuts are not atomic.** Copying a partition's changes at one instant would stall its worker and double its
memory. A cut is written while merging goes on, and only its `covers` is taken at the start. A fact that is
caught later has a sound value and its own later stamp. A count could outrun its saved witnesses, so counts are
always rebuilt from witnesses.

**Any old state is treated alike.** A checkpoint, a survivor that slept through an epoch, and nothing at all
differ only in which rewinds they missed. `Partition` applies those and claims no more than the earliest.

**Older rows bypass the sent-cache.** A row of generation 4, passing through an exchange, must not be dropped
because its twin of generation 5 was sent: generation 4 could drain with the twin still on its way.

**Facts fire again only towards the partitions that are behind**, where a cursor knows their stamps: scans and
sets, not `min` or `max` stores. The first version let those rows into the sent-cache. A narrowed fact that joins
a *newer* fact yields a row that the other partitions do not have; when the newer fact fired, the cache would
have dropped it. 600 simulator seeds passed with that bug in; it was found by reading, and is now a planted flaw.

**An index build is not checkpointed for its first 8 seconds.** A profile put saving it at about a quarter of
its cost, and with narrowing, a loss costs only a rescan and the lost partitions' rows.

**Nobody waits for an index's fsync.** It is on two hosts, and if both lose power within 15 s its checksums fail and it is
built again. Loads, sealed strata and answers are fsynced.

**Sealed parts outlive an epoch.** At first, survivors sealed theirs again after a fault: the code meant to
publish the existing file, but asked for it once, before it was mapped. Found by reading the storage code.
