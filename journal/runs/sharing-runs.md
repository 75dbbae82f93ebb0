# Runs with skew, little memory and many users

**Overtaken in part.** Lookups are now [small queries](../decisions/small-queries.md), and heavy queries share [one pool of memory](../decisions/pool.md).

The full record of these runs, with the engine as it then was. [docs/operations/sharing.md](../../docs/operations/sharing.md) has the current summary.

Every figure is from a run whose answer was checked. Unless a section says otherwise, they were taken on one 32-core machine that others
were using (load average 55 to 100), mostly with data in `/dev/shm`. Counts carry over to other machines;
times are rough. A range is over three runs.

## Hubs

You need not declare them. Before each stage, the planner looks for heavy keys in a sample of what that
stage reads, and spreads their rows over all workers. If a recursion makes a hub of its own, the workers notice,
usually within a second, and the stage is given up and planned again with that key sliced. Each stage's status
says whether it was `sealed`, how many `hubs` it slices, its `work` in rows, the `busiest_work` of one worker,
and its `peak_memory_bytes`.

The figures for hubs, wasted joins and wide rows are from otherwise idle machines of 8 cores.

```
bin/benchmark --workloads shortest-paths --rows 268M --hub 50M --set hub-direction=out \
  --nodes 16 --threads 1 --memory 1200M --loss none --repeats 4
```

| 50 million of 268 million edges | first query, seconds | later ones | busiest worker over the mean | joins over Dijkstra's |
| --- | --- | --- | --- | --- |
| `spread`: no hub | 44 to 47 | 10.9 to 13.3 | 1.01 to 1.03 | 1.00 to 1.02 |
| `out` of one vertex | 45 to 47 | 7.7 to 12.4 | 1.02 to 1.04 | 1.01 to 1.05 |
| `in` to one vertex, so fewer are reached | 39 to 42 | 5.5 to 7.1 | 1.02 to 1.03 | 1.01 to 1.02 |

That is three seeds in turn, and two for `in`. The same command with `--workloads components` gives these, on two seeds in turn.
Each joined 0.21 rows an edge and direction, and equalled the direct program's answer.

| components | first query, seconds | later ones | busiest worker over the mean |
| --- | --- | --- | --- |
| `spread`: no hub | 38, 46 | 8.5 to 10.5 | 1.01 |
| `out` of one vertex | 38, 45 | 6.6 to 8.5 | 1.01 to 1.08 |

On three more seeds, `e8746b1` came to 1.12 at most. With 6 of 32 million edges an earlier version did 1.4 times the mean.
From 20 nodes of one thread each, coordinators have only a token share, which by itself puts the others at up to 1.14 times the mean.

`bin/benchmark --scenarios hubs --rows 50M --threads 2` has the other kinds, on 8 workers. Stages that were given
up count in both the time and the work.

| 50 million rows under one key | seconds | without the hub | busiest worker |
| --- | --- | --- | --- |
| whose value improves 1,000 times | 2.9 to 3.1 | 2.7 to 2.9, improving once | 1.00 |
| in a `union` set | 4.9 to 5.2 | 5.4 to 5.7 | 1.00 |
| in a `count` | 1.8 to 1.9 | 1.6 to 1.8 | 1.00 |
| derived, and joined by a later stratum | 3.0 to 3.1 | 2.8 | 1.00 |
| derived and joined in the same recursion | 4.1 to 4.2 | 3.5 to 3.7 | 1.08 to 1.18 |
| in a `count` inside a recursion | 2.9 to 3.1 | 2.8 to 2.9 | 1.11 to 1.17 |
| in a set that a recursion hands on to a second key | 8.3 to 8.7 | 5.6 to 6.2 | 1.16 to 1.29 |

## Deep and thin graphs

Shortest paths keep within a [horizon](../decisions/scheduling.md#a-horizon), so that few lengths are passed on and then
bettered. `bin/benchmark --scenarios waste --rows 16M --threads 2` gives their joins over Dijkstra's, with weights
up to 256, spread over 15 powers of two, or, on the random graphs, all 1:

| edges | random graph | grid |
| --- | --- | --- |
| 250,000 | 1.00 to 1.30 | 1.31 to 1.44 |
| 2 million | 1.00 to 1.29 | 1.28 to 1.33 |
| 16 million | 1.00 to 1.06 | 1.32 to 1.37 |

Through 900 snapshots of haloes it is 1.3.

Components of a path of 10 million vertices join 1.0 rows an edge and direction, whether the ids rise,
fall or are random (`--workloads path-components --rows 10M --set order=rising`). With the edges loaded in no
order it is 1.4 to 1.6, and at most 2.4 for [six other ways of writing the program](../decisions/components.md#other-ways-of-writing-it).
Load a sparse graph in its natural order, by snapshot or by tree: the path is then three times quicker.
Labels that pass along edges in one direction only are not contracted: see below.

## Memory

`--memory` bounds a node's own memory. What does not fit goes to a nameless file in the node's folder, which
the system caches as far as it can, as it does input and indexes. Once it cannot, the node logs that memory is
short, and its partitions take turns: one is read in and works, while rows for the others wait on disk.

**A partition must fit:** its facts in the engine's [part of `--memory`](../../docs/operations/cluster.md#memory), and its share of
the indexes in what the machine has left. For data several times the cluster's memory, ask for enough
`--partitions` before the first load: the number follows the cluster's size, but not the data's.

Four one-core machines had at most 768 MiB each and no swap, for nodes of `--memory 512M` and `--partitions 96`.
The input was 520 million edges: 8.2 GiB a copy, four times the nodes' 2 GiB. The queries were shortest paths,
several [copies](../../benchmarks/programs/long-paths.dl) at once, one run each. All equal Dijkstra's answer.

| partitions | query | facts | most held, with waiting rows | a machine stopped at | seconds | `lost_seconds` | commit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 96 | building the index | | 8.3 GiB | | 145; 182 | | `239097d`; `185c6d2` |
| | | | 8.6 GiB | 107 s | 271 | 17 | `b89698d` |
| | one copy | 14 million | 1.5 GiB | | 115; 129 | | `239097d`; `185c6d2` |
| | seven copies | 98 million | 7.7 GiB | 207 s | 1,232 | 39 | `239097d` |
| | | | 7.5 GiB | 402 s | 1,350 | 50 | `185c6d2` |
| 24, the default | building the index | | 8.3 GiB | | 345 | | `239097d` |
| | one copy | 14 million | 1.3 GiB | | 221 | | `239097d` |
| | four copies | 56 million | 3.9 GiB | 206 s | 2,892 | 22 | `239097d` |

The stopped machine never came back. `lost_seconds` ends when the lost work has been done again, but the other three then go on
making second copies. Judged by their progress, the three recursions fell about 49, 58 and 41 s behind the pace that three machines keep.
The index build ended 90 to 125 s later than on four.

The default 24 partitions do not fit such nodes, and that query spent two thirds of its time on the last sixth of its joins.
In runs of an earlier build the system never showed more than 395 MiB of anonymous memory for a node, or 481 MiB with 24 partitions; in these
we only took samples, of at most 310. These disks read 4 GB/s in order, and slower ones will take longer.

Columns that a query does not read are never checked, decoded or sent (`--scenarios wide-rows --rows 128M --repeats 16`).
On 16 million edges of 200 bytes, the first shortest paths after a load took 1.00 to 1.03 times as long as on their three columns
alone, in five sittings with standard errors of about 0.02. While files were checked whole it was 1.07 to 1.14. Later queries take
0.97 to 1.01 times as long.

## Limits

| limit | default | the query fails with |
| --- | --- | --- |
| `--quota` | for each stage, 8 times the cluster's memory plus 4 times what the stage reads | `relation n grew to 802388578 rows, past the query's memory quota of ...` |
| `--time-limit` | 24 hours | `the time limit of 3.0 s passed in distance; ...` |
| symbols, a rule's size, `match` | see [limits.md](../../docs/reference/limits.md) | `o is too much for node ...` |
| the disk | what is free, less a reserve | `relation n outgrew node ...: ... the disk under ... is full` |

The operator sets [ceilings](../../docs/operations/sharing.md#ceilings) on the first two. Only that query fails. We ran a negative cycle, an ever-growing set and ever-growing symbols on nodes of
512 MiB, and no node died. A cancelled query's 7.8 GiB of spills and checkpoints were gone in three seconds.

[One full disk](../../docs/operations/repair.md#a-full-disk) fails nothing, given three hosts or more. The node gives up its
partitions until it has room, which cost a running query 0.3 s.

## Taking turns

Each worker shares its time equally between the analysts who have work for it, and an analyst's between their
queries. While one analyst ran four long queries and another ran one, they joined 221 and 161 million rows.

At most 21 of one analyst's queries run at once, and fewer when others have many. Eight heavy queries run at
once, and an analyst who has none gets one more, until twelve analysts have one. The rest are
`queued`, with the reason, and the analyst with the fewest running goes first. Lookups have twelve places
of their own. A query that starts like a lookup and passes four million rows, or makes up and drops some times as many, is heavy; if there is no place
for it, it goes back to the queue and later starts that stage again.

Forty analysts each submitted shortest paths on 100 million edges at once (`--scenarios crowd`, on eight
cores). All finished, between 52 and 131 s later; one alone takes 2.7 s.

## Lookups

Build trees once with `--save-as`, and ask about a few galaxies with `--fact`. The first lookup by a given
column builds an index, which takes as long as any scan; later ones touch only what they find.

`bin/benchmark --scenarios lookups --rows 50M --threads 2` fetches a tree of 1,000 haloes from saved data,
either by reading it or by walking 100 links deep. At the peak, six analysts make lookups without a pause while
two others run shortest paths. Four nodes and the clients shared a quiet machine of eight cores.

| milliseconds: median; 99th percentile | read | walk | read, `--threads 1` | walk, `--threads 1` |
| --- | --- | --- | --- | --- |
| idle, 5 million haloes | 8-9; 14-19 | 17-19; 26-32 | 8-9; 18-23 | 15-17; 29-31 |
| idle, 50 million haloes | 8-9; 16-18 | 17-19; 29-30 | 7-9; 24-27 | 14-17; 25-32 |
| the six analysts alone | 16-21; 37-41 | 49-62; 76-93 | 12-15; 33-39 | 32-38; 59-81 |
| at the peak | 24-29; 53-78 | 81-98; 133-213 | 18-19; 38-51 | 47-48; 96-98 |
| at the peak, and a machine falls silent | 22-26; 55-78 | 63-75; 264-610 | 16-18; 59-87 | 41-46; 94-239 |
| idle, before [small answers were gathered](../decisions/lookups.md) | 11-12; 22-32 | 31-36; 53-60 | | |
| at the peak, before that | 37-44; 77-90 | 147-183; 244-359 | | |

The two builds, `fdb599b3` and `e8746b1`, took turns. The slowest lookup during a loss took 0.77 s. Heavy queries give way to
lookups: under this unbroken stream of them, one took 8 s, or all 15 s of the peak.

More cores do not close the gap. On an idle machine of 32, at `fb02a757` and with `--threads 2`, the idle medians were 9-10 ms to read and 21-23 to walk. At
the peak the 99th percentiles were 46-57 and 131-155, which is 4.6 to 7.4 times as much, and with a machine lost 62-67 and 206-237.

## What falls short

- **Some hubs inside a recursion stay with one worker.** The answer is right, and its rows spill if they must. A stage
  is not planned again once a snapshot has shown it, nor for a key that has had less work than the mean worker, nor
  for a hub that only passes through a join and is not stored by that key. Each hub that appears after the last was
  sliced costs another start.
- **Tiny inputs waste joins.** On 16 workers and a crowded machine, shortest paths joined up to 1.85 times what
  Dijkstra's algorithm does on 500,000 edges, and 2.1 times on 62,500. From 4 million it was at most 1.4.
- **Wide rows are still read whole after a restart**, when a node checks every file that it finds.
- **A crash while memory is short leaves little of the promised minute.** Restoring grows with the lost node's state, over the number of nodes that
  share it. If further crashes come faster than whole partitions can be copied to their new backups, a stage is set back to its start each
  time, and ends only when they stop. We saw that in the simulator.
- **Rows that wait in an exchange while memory is short stay on disk until their stage ends**, and count towards the quota.
- **Lookups at the peak.** The aim for the slowest 1% is 5 times the idle time. They take 1.4 to 7.1 times the
  idle 99th percentile, and 4.2 to 11.8 times the idle median; `--threads 1`, which leaves cores for the other threads, comes to 7.0 at most.
  The six analysts alone come to 3.7 to 5.2 times the median. Halving a lookup's cost halved the idle time too.
- **Labels that pass one way along a long path** pay a hop for every edge. With rising ids, 80,000 edges took 38 s and 190 joins
  each.
