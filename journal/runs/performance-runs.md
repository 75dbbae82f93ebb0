# Runs on one machine

**Overtaken.** [The runs of release 0.1](performance-of-0.1.md) and [the library beside DuckDB](library-beside-duckdb.md) are newer.

The full record of these runs, on the builds named. [docs/operations/performance.md](../../docs/operations/performance.md) has today's figures.

**The main number is 1.34 seconds on 64 million rows**, against the baseline's 3.93: the geometric mean of
lineage, components and shortest paths, from submission to a durable, exact answer, with one of four nodes
lost mid-query.

With indexes kept, Accrete is 7 to 20 times as fast as DuckDB on those three, and beats one hand-written thread
on power-law graphs. It loses to that thread on lineage, by far on deep graphs, and on most first runs.
[The SQL for lineage was slow](../decisions/middling-stages.md#beside-duckdb), so DuckDB's times for it here are too long, by 1.2 to 3 times or more.
[The targets](#the-targets) says which are met; about half are not.

Nodes are processes, with sockets, replication and checkpoints on, held to 16 cores of a 32-core virtual machine.
Every answer equalled the direct algorithm's. [runs.csv](../../benchmarks/results/runs.csv) has every timed run, those of
earlier commits too, and [benchmarks/README.md](../../benchmarks/README.md) says what each sort of run is.

| commit | is |
| --- | --- |
| `9022ad1` | the baseline: the first version that ran this benchmark in full |
| `4515226` | the version before the work on lineage, forests, index building and the roll call |
| `0253dbd`, `088de1b`, `e8746b1` | one engine, with that work done. The comparisons with peers are of this one |
| `185c6d20`, `4efa36d8` | after the work on recovery under load and on lookups. Only the main job was timed again |

Several machines were used, and their hosts had other tenants. Dijkstra's algorithm on 268 million edges took from 3.7 to
14 s among them. Compare figures only within a table.

## The main job

```
taskset -c 0-15 bin/benchmark --rows 64M
```

Old and new took turns on an otherwise idle AMD EPYC, with a fresh cluster and seed every time. Each ran its own
benchmark program, which times the same things.

![First, kept and lost-machine runs of the baseline and of 4efa36d8](main-job.png)

| seconds, a node lost silently | lineage | components | shortest paths | geometric mean of medians |
| --- | --- | --- | --- | --- |
| `9022ad1` | 5.25, 6.28, 5.44 | 2.28, 2.36, 5.14 | 4.09, 4.73, 5.60 | 3.93 |
| `4efa36d8` | 1.74, 2.03, 1.78 | 1.23, 1.11, 1.46 | 1.07, 1.10, 1.31 | **1.34** |
| `9022ad1` | 5.79, 5.35, 8.02 | 2.52, 2.46, 2.59 | 4.07, 2.48, 5.43 | 3.90 |
| `4efa36d8` | 1.76, 1.85, 1.52 | 1.39, 1.33, 1.30 | 0.95, 1.01, 1.09 | **1.33** |
| `9022ad1` | 5.31, 8.61, 5.82 | 2.37, 5.30, 5.71 | 2.27, 4.74, 2.37 | 4.18 |
| `4efa36d8` | 2.07, 1.96, 1.79 | 1.07, 1.32, 1.25 | 0.97, 1.08, 1.02 | **1.35** |

| seconds with no fault, in the same turns | lineage | components | shortest paths |
| --- | --- | --- | --- |
| first run, `9022ad1` | 12.69 to 16.52 | 6.28 to 6.52 | 2.90 to 3.14 |
| first run, `4efa36d8` | 5.50 to 5.92 | 2.08 to 2.35 | 1.49 to 1.69 |
| indexes kept, `9022ad1` | 3.38 to 3.64 | 0.63 to 0.73 | 0.73 to 0.83 |
| indexes kept, `4efa36d8` | 1.15 to 1.47 | 0.65 to 0.87 | 0.48 to 0.61 |

In another sitting `185c6d20`, a few fixes earlier, took 1.36 to 1.48 s, and `e8746b1` 1.34 to 1.61: no difference that these
runs can tell. In an earlier one still, that engine took 1.39 to 1.46 s against `4515226`'s 2.87 to 3.00. Most of that gain came from a second failure detector, which has since been
[removed](../decisions/failure-detection.md#one-detector-again): a silent loss now takes 1.5 s to notice, unless `--failure-timeout` is lowered.

**Components with indexes kept got slower** than at `4515226`, by 10 to 15% in that sitting, and by 28% on 268 million rows in a less steady sitting. They scan for what they
used to look up, which more than halved their first run ([why](../decisions/components.md#the-giant-component)).

Lineage's first run is also each cluster's first query, so it pays some 2 s for compilation.

## Beside the peers

```
taskset -c 0-15 bin/benchmark --seed 23 --rows 268M --memory 8G \
  --peers duckdb,spark --time-limit 400 --workloads lineage    # and so on
```

![Accrete, one thread and DuckDB on 268 million rows](peers.png)

These ran on an Intel Xeon, whose other 16 cores were about half busy for seed 23 and left idle for seed 24.

| seconds, 268 million rows, `0253dbd` | seed | first | indexes kept | a node lost | one thread | DuckDB | Spark |
| --- | --- | --- | --- | --- | --- | --- | --- |
| shortest paths | 23 | 7.5 | 1.84, 1.85, 1.82 | 2.82, 3.11, 2.74 | 3.72 | 15.8 | 18.3 |
| | 24 | 9.0 | 2.24, 2.15, 2.19 | | 4.55 | 19.4 | |
| components | 23 | 6.8 | 1.71, 1.64, 1.77 | 2.21, 3.03, 2.39 | 1.93 | 34.0 | |
| | 24 | 5.0 | 1.73, 1.63, 1.75 | | 1.82 | | |
| components, 900 snapshots (239 million rows) | 23 | 21.8 | 19.8, 19.7, 18.6 | 25.7, 24.4, 22.6 | 1.49 | over 100 | |
| lineage | 23 | 13.6 | 1.43, 1.33, 1.41 | 1.95, 2.38, 2.03 | 0.85 | 9.5 | 142 |
| | 24 | 13.0 | 1.59, 1.48, 1.52 | | 0.80 | | |

Empty cells were not run. In an earlier sitting, Spark had not loaded the graph for components after 200 s. The peers'
figures are their second runs, with the data in memory and the answer left there. The one thread's leave out 5 to 82 s of
preparation on all cores.

**What lineage keeps is more than an index.** It is [the number of particles that each pair of haloes shares](../decisions/lineage.md#sets-moved-whole),
for all haloes, whichever galaxies are asked about. The peers count afresh in every run. Like for like, the figure is the first
run's, and there DuckDB is quicker.

A third machine, another EPYC, ran old and new in turns, with three fresh seeds each. It sped up as it went, and the
ranges for shortest paths overlap, so it shows no gain there.

| seconds, 268 million rows | first | indexes kept: medians | one thread, on the same seeds |
| --- | --- | --- | --- |
| shortest paths, `4515226` | 11.4, 11.2, 8.9 | 4.30, 4.30, 3.30 | 12.6, 11.5, 7.6 |
| shortest paths, `088de1b` | 10.8, 6.7, 7.9 | 4.41, 2.42, 3.11 | 14.0, 13.6, 9.6 |
| components, `4515226` | 36.0, 32.3, 20.4 | 2.04, 2.05, 1.40 | 3.8, 4.3, 2.8 |
| components, `088de1b` | 11.8, 11.3, 9.8 | 2.70, 2.71, 2.19 | 4.4, 4.8, 3.5 |
| lineage, `088de1b` | 19.6, 12.7, 15.5 | 2.38, 2.10, 1.87; with a loss 3.30, 2.84, 2.65 | 1.68, 0.95, 0.89 |

Three other programs, on the Xeon, show that the speed does not belong to the examples (`--peers duckdb
--workloads same-generation,transitive-closure,points-to`):

| seconds, `0253dbd` | input rows | first | indexes kept | one thread | DuckDB |
| --- | --- | --- | --- | --- | --- |
| same generation | 2 million | 3.03 | 1.71, 1.56, 1.47 | 0.80 | 5.52 |
| non-linear transitive closure | 2 million | 0.80 | 0.65, 0.72, 0.57 | 0.26 | 2.58 |
| points-to | 10 million | 1.42 | 0.89, 0.82, 0.81 | 1.16 | 41.2 |

## Cores, nodes, TLS, and a loss while indexes are built

100 million rows on the Xeon, at `0253dbd`. Each cell is the first run and then the median of the others, for seed 23 unless
it says otherwise.

| seconds | lineage | components | shortest paths |
| --- | --- | --- | --- |
| 4 nodes of 4 threads | 6.3, 1.13 | 2.9, 1.06 | 2.3, 0.96 |
| the same, seed 24 | 6.7, 1.12 | 2.6, 0.88 | 2.3, 0.83 |
| 4 nodes of 1 thread, on 4 cores (`--threads 1`) | 19.8, 1.77 | 6.8, 2.09 | 9.0, 2.38 |
| the same, seed 24 | 18.2, 1.76 | 6.4, 1.85 | 7.8, 2.27 |
| 4 nodes of 4 threads with `--tls` | 7.7, 1.24 | 3.1, 0.97 | 2.3, 0.93 |
| 8 nodes of 2 threads (`--nodes 8 --threads 2`) | 9.2, 1.67 | 3.1, 1.20 | 2.2, 0.77 |
| the same with a node lost, each run | 2.16, 2.18, 2.19 | 1.78, 1.58, 1.47 | 1.39, 1.35, 1.28 |
| loaded anew for every run (`--fresh`) | 5.9, 3.58 | 2.3, 1.87 | 2.6, 1.81 |
| the same with a node lost, each run | 4.09, 4.52, 4.37 | 2.54, 2.43, 2.16 | 3.64, 2.85, 3.63 |

## The targets

| target | measured | met |
| --- | --- | --- |
| shortest paths: 3x one thread | 2.0x to 2.1x on the Xeon; 3.1x to 5.6x on the third machine | on one machine of two |
| shortest paths: 10x the best peer | 8.6x to 8.8x | no |
| components: 1.5x one thread | 1.1x on the Xeon; 1.6x to 1.8x on the third machine | on one machine of two |
| components: 10x the best peer | 20x DuckDB | yes |
| components on 900 snapshots: 1x one thread, 10x the best peer | 0.08x; over 5x DuckDB, which was stopped | no; not shown |
| lineage: 2x one thread | 0.45x to 0.7x | no |
| lineage: 3x DuckDB, 50x Spark | 6.7x, 100x; the first run 0.7x, 10x | yes, with counts kept |
| the main number beats the baseline's | 1.34 s against 3.93 | yes |
| a silent loss on 8 nodes adds at most 6 s | 0.3 to 0.6 s | yes |
| 3 times faster on 16 cores than on 4 | with indexes kept, 1.6x to 2.7x; first runs 2.4x to 4.0x | no |
| text loads at a quarter of DuckDB's rate (`--text`) | 100 million rows in 6.6 and 8.0 s, against 1.7 and 2.0: 26% and 24.6% | on the line |
| an index takes 12 bytes a weighted edge and copy | 9.7: the nodes' folders before and after a first query on 64 million edges, its result included | yes |
| a two-column fact takes 32 bytes of memory | about 30: a peak of 1.1 GiB for same generation's 39 million | yes |
| shortest paths send 6 bytes an edge joined | 3.0 to 3.9 | yes |
| the three other programs are no slower than DuckDB | 3.5x, 4x and 50x faster | yes |
| checkpoints cost a fault-free query at most 15% | [2 to 11% on short queries](../decisions/recovery.md#what-checkpoints-cost), at `e139c33` | then; not timed since |

`4515226` loaded that text in 5.7 s, in one run, so loading may have got slower when loads began to keep their order.

## What stands in the way

- **Shortest paths** wait for memory: a miss for each vertex's edges, one in the sent-cache and two in the merge.
  [Dense ids](../decisions/dense-ids.md) saved 27% and cost sixteen queries to make. [Compiled rules](../decisions/compiled-rules.md)
  and [sorted batches](../decisions/sorted-batches.md) saved nothing.
- **Lineage** spends over half of a later run on two recursions of [900 hops](../decisions/lineage.md#hops) between nodes, and
  more cores do not shorten a hop.
- **Deep components** hash sparse ids, at 60 to 100 ns an edge, and then send and store a row for every vertex, of which there
  are nearly as many as edges. The thread's ids are dense and in the input's order, and it spends 6 ns
  ([components](../decisions/components.md)).
- **First runs** [build indexes](../decisions/index-building.md), which the thread is given for nothing.
