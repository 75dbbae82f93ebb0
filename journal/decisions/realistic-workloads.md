# Data that is closer to real data

## The problem

[The first generators](workloads.md) flatter any design that keeps the input's order or assumes even groups. A universe lists nearly the same particles in the same order in every snapshot, and its haloes are
small. A deep forest is copies of one tile, with one path to each vertex, so `min` never improves a value. A rewrite that was tuned on those could gain nothing on real data. They stay as they are, so that figures compare.

New data had to meet the same terms: any node makes any split in bounded memory, up to 30 billion rows, and the answer is known without the engine.

## The universe

One script measured all of these. The GADGET-4 run is the one that the library's tests read.

| | GADGET-4 | `realistic-universe` | `realistic-universe` | `universe` |
| --- | --- | --- | --- | --- |
| rows, snapshots | 176,916, 24 | 176,183, 24 | 10.1 million, 100 | 5.0 million, 100 |
| rows followed by the same particle as a snapshot earlier | 1.9% | 1.7% | 2.1% | 96.9% |
| rows in a snapshot's five largest haloes | 58.5% | 59.9% | 58.2% | 15.5% |
| particles that are unbound a snapshot later | 9.1% | 9.7% | 9.7% | 2.1% |
| rows that were not bound a snapshot earlier | 17.2% | 17.4% | 11.6% | 2.5% |
| rows that are back after one snapshot away | 3.2% | 2.4% | 2.8% | 2.1% |
| particles that go elsewhere than their halo's main descendant | 1.0% | 1.8% | 1.0% | 0.3% |
| pairs of haloes that share a particle, for each halo | 1.01 | 1.02 | 1.05 | 1.13 |
| rows for each halo: mean, median | 130, 41 | 93, 23 | 113, 21 | 45, 19 |

| option | verdict |
| --- | --- |
| Independent regions, each simulated whole | Not built. The five largest haloes would then hold almost nothing, and one snapshot of a region could not be made without those before it. |
| One merger time for each cell, as `universe` has | Not built. It takes tens of megabytes on each node, and repeats itself beyond 8 million cells. |
| Merger trees that are cut at random, with each cut a hash of its range | **Chosen** (`HaloCatalogue`). It holds nothing, and finds the haloes of any range of any snapshot in logarithmic time. |

Two first guesses were wrong. Giving the giants their real final shares put 66 to 71% of the rows in them, because small haloes are below the finder's limit for most of the run; the shares were lowered by a twelfth, and the limit from 20 particles to 14.
And a full shuffle of each halo left only 0.5% of the successors, where real haloes keep their most bound particles in order; one slot in 48 now stays in place.

What it lacks: the giants keep their 58% at any size, which makes them hubs that a large box would not have. Small haloes are too small. Particles move between haloes in clumps of 32. Galaxies are only in the last snapshot.

## The graph

It has 900 layers, 2.3 edges for each vertex, and random weights. Edges go down a branch, across to another at any distance, past a layer, and both ways between hosts and satellites. Hosts' degrees follow a power law.
No real graph was measured for it. No edge leads back to an earlier layer, which is what lets a sweep find the distances.

## The answers

| seconds of one thread, except for components | 1.2 billion rows, in a heap of 300 MB | 30 billion |
| --- | --- | --- |
| lineage: a sweep back in time, 32 particles to a word | 26 | 846, in a heap of 5 GB |
| shortest paths: Bellman-Ford, three layers at a time | 38 | about 1,400, in 1.5 GB |
| components: known by construction | 3, on four cores | 94, on one |

They share the generators' functions, so tests compare them with the direct algorithms, which read only the rows. At 40 million rows they also equal the answers of this build, and those of `d8849938` on the rows as files.
No engine has run on these generators at a larger size. For seed 1:

| rows, digest | 1.2 billion | 30 billion |
| --- | --- | --- |
| `ancestor` | 12,997,421, `efec97f231af46c8` | 329,961,586, `5bc6c9478ed2fb62` |
| `origin` | 12,067,822, `f5ce4a3619d34db1` | 301,281,986, `56dbcba26cc80063` |
| `distance` | 501,077,700, `8dc42263877a9e8e` | 12,526,939,800, `bac451d99ee6f49a` |
| `component` | 517,240,800, `53e6f3968adbd291` | 12,931,034,400, `cc4d7b096cdac5f3` |

Making a row takes about 95 ns for the universe and 60 for the graph, against 35 and 65 for the first generators. That is part of a generated load's time.

## The baseline

`bin/benchmark --seed 1 --rows 40M --nodes 4 --threads 1 --memory 1500M --tls` at `efa84998`, on four cores of a busy machine (load average 70 to 105 on 32). Every answer was exact. Seconds are each run's, in order, and the other figures are medians.
The first run of a cluster includes compiling its code.

| | run | seconds | ns a row | network, bytes a row | disk, bytes a row | hops |
| --- | --- | --- | --- | --- | --- | --- |
| realistic lineage | load | 9.9, 6.8, 5.1 | 537 | 7.1 | 9.8 | |
| | first | 19.7, 11.6, 10.4 | 952 | 23.3 | 17.7 | 451 |
| | repeat | 4.6, 3.9, 3.7 | 279 | 2.2 | 1.8 | 420 |
| | a node lost | 13.2 | 973 | 29.4 | 23.9 | 445 |
| realistic paths | load | 6.9, 7.1, 7.0 | 589 | 39.3 | 57.5 | |
| | first | 15.4, 13.5, 13.0 | 1,213 | 48.1 | 46.6 | 953 |
| | repeat | 10.1, 9.5, 9.4 | 868 | 19.0 | 14.8 | 895 |
| | the leader lost | 18.1 | 1,460 | 70.3 | 70.2 | 835 |
| realistic components | load | 6.2, 6.5, 7.1 | 545 | 39.3 | 57.5 | |
| | first | 19.3, 18.3, 20.7 | 1,792 | 69.7 | 33.8 | 565 |
| | repeat | 17.4, 16.6, 21.5 | 1,616 | 69.7 | 33.8 | 609 |
| | the leader lost | 34.7 | 2,841 | 99.7 | 90.7 | 592 |
| lineage | load | 9.9 | 804 | 18.1 | 27.4 | |
| | first | 21.2 | 1,758 | 39.3 | 25.1 | 3,365 |
| | repeat | 5.3 | 378 | 5.0 | 1.5 | 3,241 |
| deep paths | load | 8.4 | 721 | 35.0 | 52.2 | |
| | first | 7.4 | 617 | 36.4 | 45.8 | 1,528 |
| | repeat | 3.2 | 247 | 4.3 | 4.8 | 1,312 |
| deep components | load | 8.6 | 754 | 35.7 | 52.2 | |
| | first | 28.6 | 2,644 | 104.5 | 91.8 | 900 |
| | repeat | 27.0 | 2,523 | 104.5 | 91.8 | 708 |

`d8849938`, once on the same realistic rows as files, took 21.3 s for lineage (its cluster's first run), 16.6 for paths and 23.6 for components. Those were not timed in turns with the above, so they show no gain or loss.

**Realistic did not mean slower for today's engine,** which was the guess. Shortest paths are: a repeat takes three times as long, since nearly every vertex is reached. But lineage is cheaper, since a simulation's ids are small
numbers (3 bytes a row stored, against 9) and 100 snapshots are fewer hops than 900. Components are cheaper too, with under half as many vertices. The new data is hard for the designs that come next, not for this one.

No stage here lasted the 20 seconds after which checkpoints begin, and a node held half the rows for each gigabyte that it does at full size. [`CostPerRowTest`](counting-resources.md#failing-the-build) has the bytes of long stages.

One cliff showed. At 2 million rows, lineage's rule `arrival` joins 42 million tuples and the query takes 11.5 s, as long as on 40 million rows. It was not traced.
