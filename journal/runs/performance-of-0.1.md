# The performance of release 0.1.0

**Overtaken.** [The runs of release 0.2](release-0.2-on-machines.md) repeated the main job.

These timings are of release 0.1.0 and the builds before it. [The fixes since](cost-of-the-fixes.md) cost small first runs about a quarter,
loads about a third, and a query that spills most of its state a factor of five. They have not been timed on separate machines.

The number that matters is the time to an exact answer on a **first run**, with **one machine lost**, at 150 million rows a
machine. On 8 machines and 1.2 billion rows that were [loaded with `--cluster-by`](../../docs/reference/cli.md#clustering), lineage takes **92 s** and shortest
paths on a graph 900 snapshots deep **52 s**. After a plain load they take 136 s and 125 s.

As a geometric mean of four workloads, that is **2.6 times** as fast as the previous version with `--cluster-by`, and **1.3 times** without.
Much of the gain is work that has moved into the load: load and first run together are 1.5 times as fast, and for components no faster.
After a plain load, components are 16% slower than they were.

![First runs with a machine lost, previous and current](first-runs.svg)

## The main job

```sh
bin/benchmark --cluster HOST:PORT --rows 1200M --workloads lineage,deep-paths,shortest-paths,components --clustered \
  --lose-command 'ssh $HOST kill -STOP $PID' --restore-command 'ssh $HOST kill -CONT $PID'
```

The machines are virtual, with 2 cores, 8 GB and 24 GB of free disk, and run `--threads 2 --memory 6G` with TLS. Time runs from
submission until the answer is on two machines, and includes building every index. A worker falls silent a quarter to two fifths of the way through.

| seconds for a first run, a machine lost | previous version | plain load | `--cluster-by` |
| --- | --- | --- | --- |
| lineage | 182, 187, 190 | 123, 136, 157 | 83, 92, 97 |
| shortest paths, 900 snapshots | 286, 286, 278 | 124, 126 | 50, 54, 52 |
| shortest paths, power law | 120, 110, 121 | 108, 101, 109 | 41, 38, 43 |
| components, power law | 69, 71, 70 | 76, 87, 82 | 47, 52, 48 |

| seconds for the load before it | previous version | plain load | `--cluster-by` |
| --- | --- | --- | --- |
| lineage | 48, 45, 55 | 28, 29, 32 | 60, 60, 63 |
| shortest paths, 900 snapshots | 57, 67, 69 | 72, 66 | 89, 107, 97 |
| shortest paths, power law | 55, 43, 48 | 53, 48, 50 | 77, 75, 78 |
| components, power law | 47, 48, 49 | 44, 48, 46 | 71, 70, 69 |

The three took turns on the same machines, each on a fresh cluster, and every run of that sitting is shown. The machines had other tenants. Each
version ran its own lineage program; today's also checks its input. [first-runs.csv](../../benchmarks/results/first-runs.csv) has these runs and the trials before them.
In those, with no loss and `--cluster-by`, the four took 61 to 74, 38, 24 and 30 s. A second run of lineage takes 11 to 13 s.

The first two answers equal those that [follow from how the data was made](../../benchmarks/README.md#how-answers-are-checked).
The power-law graph is too large for an independent answer, so its runs were compared with each other.
Components on the deep graph, and larger clusters, are in [scale](#large-clusters).

### On 200 machines

Only lineage was confirmed there, over 30 billion rows. Each figure is one run, the two versions ran one after the other on the same machines, and their answers were equal.

| seconds | previous version | `--cluster-by` |
| --- | --- | --- |
| load | 190 | 324 |
| first run, a machine lost | 536 | 297 |
| second run | 117 | 30, 29 |
| one galaxy, once its index by halo exists | | 6.5, 6.0 |

So the first run is 1.8 times as fast, and with its load 1.2 times. Counting shared particles takes 245 s of the 297. A second run spends 23 s on 900 hops.
The first question about one galaxy builds that index, and took 117 s.

## Where a first run's time goes

On these machines the network uses the processors: a node sends about 120 MB/s with both cores busy. So bytes count most.

| | share of a first run after a plain load | what it is |
| --- | --- | --- |
| building an index | 40 to 65% | every row is sent to its partition, and then the index is copied to a second machine. `--cluster-by` does this in the load |
| lineage's counts | about 45% | one row is sent for each particle and snapshot. The counts are kept, which is why a second run is so quick |
| a recursion of 900 hops | 5 s if it carries few rows | 5 ms a hop |

A second question about the same data reuses the index. After an append, the next query adds only the new rows to the index,
and to lineage's counts. The journal has what was tried, [before](../decisions/first-runs.md) and [with](../decisions/clustering.md) clustering.

## Beside DuckDB

[The SQL for lineage was slow](../decisions/middling-stages.md#beside-duckdb), so DuckDB's times for it here are too long, by 1.2 to 3 times or more.

**On one machine, DuckDB runs the library's programs 1.7 times as fast,** as a geometric mean. The aim was the reverse. Accrete wins on the four graph programs,
and loses on nearly all that read a halo catalogue. These are [first runs](../../benchmarks/README.md#the-library-beside-duckdb) over 20 million rows with 16 threads,
the best of three. Both systems hold the data, neither has an index, and their answers are equal.

| seconds | Accrete | DuckDB |
| --- | --- | --- |
| `shortest-paths` | 0.29 | 0.97 |
| `components` | 0.73 | 1.65 |
| `shortest-routes` | 0.94 | 1.81 |
| `breadth-first` | 0.30 | 0.47 |
| `gadget4-trees` | 2.42 | 2.91 |
| `main-branch` | 2.13 | 1.40 |
| `lineage` | 1.25 | 0.71 |
| `infall` | 2.86 | 1.62 |
| `merger-tree` | 2.83 | 1.56 |
| `descendants` | 3.47 | 1.53 |
| `sublink-trees` | 3.99 | 1.74 |
| `forests` | 4.03 | 1.73 |
| `formation-time` | 2.99 | 1.20 |
| `mergers` | 4.52 | 1.58 |
| `overlap-trees` | 1.50 | 0.46 |
| `ex-situ` | 5.53 | 1.65 |
| `progenitors` | 1.47 | 0.33 |
| `particle-lineage` | 1.98 | 0.42 |
| `from-galacticus` | 0.62 | 0.11 |

Accrete writes every intermediate relation to disk, indexes the whole catalogue to follow a few galaxies, and checks its input, which the SQL does not.
A process that has just started is slower still: its first lineage takes about 4 s.

`accrete run` on 20 million rows, from files to files, took 5.8 s for lineage, 4.2 s for shortest paths and 3.9 s for components, with an earlier build.
DuckDB loads and answers in 2.4, 2.2 and 3.0 s, without writing its answer. Much of the difference is the JVM's warming up.

## On one machine

Four nodes of four threads and 64 million rows, with TLS and no fault. The two versions took turns.

| seconds for a first run | previous version | today's |
| --- | --- | --- |
| lineage, on nodes that have just started | 6.5, 5.3, 5.6 | 6.4, 7.2, 6.5 |
| shortest paths | 1.9, 1.9, 1.8 | 2.0, 2.2, 2.2 |
| components | 2.2, 1.9, 2.0 | 2.1, 2.5, 2.5 |
| components, 900 snapshots in order | 5.0, 6.2, 5.3 | 5.7, 6.5, 6.5 |

So small jobs on one machine have become 13 to 22% slower. Every block is now verified as it is read, and lineage also checks its input;
the causes were not timed apart. [Earlier measurements](performance-runs.md) include Spark and a hand-written thread.

## Large clusters

Accrete has run on 200 machines, and as 1,000 nodes on 40 machines. [Performance](#the-main-job) has the latest timings.
The runs on two billion rows were made with earlier builds, and show how the system behaves as it grows.
[The journal](scale-runs.md) has each run in full.

The machines were virtual, with TLS on. Their network traffic used the same cores as the queries, and their speeds
differed by a factor of two or three. Every completed query had the digest that a single-machine program computed,
except that lineage on 30 billion rows was only compared with a second run.

## A deep graph at full size

A graph of 900 snapshots has about as many vertices as edges, so a query's state is as large as its input. These are first runs, one of each,
with 150 million rows on each machine of 2 cores, 8 GB and 24 GB of disk. [The journal](../decisions/deep-graph.md) has the method and the slower runs.

| seconds | 8 machines | 8, one lost | 200, one lost: 30 billion rows |
| --- | --- | --- | --- |
| components | 363 | 387 | 899 |
| shortest paths | 103 | 130 | 240 |
| each vertex's height | 378 | 397 | 546 |
| lineage | 111 | 136 | 339 |

In the first three rows, the figure with a loss on 8 machines is the worst of two or three, lost at different points. Other machines and hours gave times up to a
quarter shorter or longer. The runs on 200 machines were made with an earlier build. Release 0.1.0 takes [297 s for lineage](#on-200-machines) after a clustered load.

With half the memory, components on 8 machines took 539 s, and with a quarter 958 s, which nearly filled the disks. Other recursions
[all but stop](../../docs/known-issues.md#valid-work-fails-or-is-slow) once their index no longer fits in memory.

Queries of this size run one at a time, and the others wait in the queue. A cancelled one stops within a second.

## 200 machines

Two billion rows, on machines of one core. The lost machine was the leader, and it was destroyed in mid-query.

| seconds | first run | with indexes kept | with indexes kept, and a machine lost |
| --- | --- | --- | --- |
| shortest paths | 37 | 5.6 | 10.5 |
| components | 22 | 5.3 | 12.5 |
| lineage, over 900 snapshots | 75 | 40 | 51 |

Most of a first run is the building of indexes, which sends every row across the network. Lineage's recursions take one
network hop for each snapshot, so more machines do not shorten them. On 81 machines a hop takes about 12 ms for all galaxies and 2 ms for one,
so repeated lineage took 15 s there, and one galaxy under 4 s. On 200 machines, with 30 billion rows, they take 30 s and 6 s. The table predates that.

**Scaling is not linear.** Among 200 machines, each one had 60 to 77% of the throughput that it had among 16 for shortest
paths, and 48 to 55% for components. Above 48 nodes, a row takes two hops, so that no node needs a connection to every other.

## 1,000 nodes

The same two billion rows, on 40 hosts of 8 cores with 25 nodes each. Every node had one thread and 1,200 MiB, including
the coordinators.

| | |
| --- | --- |
| forming the cluster | 20 s |
| the leader's load during queries | 0.2 to 0.3 cores on average |
| shortest paths, with indexes kept | 4.3 to 7.4 s |
| the same, with a host of 25 nodes destroyed | 23 s |
| open files | about 360 on a worker, and up to 1,205 on the leader |

Release 0.1.0 was run once as 1,000 nodes on 200 machines of 2 cores, with the same rows, and every answer was exact. Shortest paths took 79 s at first, 16 s with
their index kept, and 60 s for a first run with a host lost. Components took 51 s, and 20 s the second time. The second runs are about three times as slow as on the 40 hosts. The machines differ,
and we have not shown that this is the reason.

A cluster of this size waits 6 seconds before it evicts a silent node. See [the operator's guide](../../docs/operations/cluster.md)
for its settings.

## Sizing a cluster

This is an extrapolation, for 150 million rows of 200 bytes on each machine.

| each machine needs | | for |
| --- | --- | --- |
| disk | 110 GB | three copies of 30 GB of input, and working space. Components of a deep graph can need 90 bytes an edge |
| memory | 8 GB | a node of `--memory 6G`, and the system's cache |
| network | 100 MB/s | exchanges and copies |

After a loss, making the lost copies of that much data again would take 10 to 20 minutes. Until that ends, the data survives
only one more loss.

## Not tested

- Rows of 200 bytes beyond 146 million of them on 8 machines, or a load of billions of rows from files.
- 1,000 nodes on 1,000 hosts.
- `accrete job` on real machines, or on a real shared file system.
