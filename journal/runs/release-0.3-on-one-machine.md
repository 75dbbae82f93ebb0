# Release 0.3 on one machine

**Every answer was right. On one machine the release is only a little faster than `4719ff91`, and three aims are missed.** First runs gain 1.2 times as a geometric mean, and the deep forest loads more slowly.
Noise makes shortest paths and components 1.6 to 5.2 times as long, lineage 1.3 to 1.8 times, and loads 1.1 to 1.5 times, where the aims are 1.35 for the first two and 1.3 for the others. On noisy nodes the slowest 1% of questions about a galaxy take 3 to 38 s, where the aim is one.
While a node is only silent, they meet that aim. The library has 0.78 times DuckDB's speed, where the aim was 2.

Unless a section says otherwise, the machine had 32 cores of an AMD EPYC and ran nothing else. Every run is listed.

## In turns with `4719ff91`

The builds took turns three times, as eight nodes of two threads and 6 GB, with TLS and no loss. Each workload had 250 million rows from seed 9361, and all 36 answers were exact. [The manual](../../docs/operations/performance.md#on-one-machine) has the command.
Each turn began on new nodes, and ran the queries in the order below. No query lasted 30 s, and all nodes shared one disk.

| first runs, s | `4719ff91` | `268e3ba6` | old median over new |
| --- | --- | --- | --- |
| lineage, on cold nodes | 6.9, 6.9, 6.6 | 7.5, 7.9, 8.2 | **0.87** |
| deep paths | 4.4, 3.9, 4.0 | 3.7, 4.0, 4.8 | 1.01 |
| deep components | 24.5, 20.6, 26.7 | 14.0, 12.2, 14.4 | 1.76 |
| realistic lineage | 5.6, 5.9, 5.4 | 5.4, 5.6, 5.7 | 1.01 |
| realistic paths | 12.5, 12.9, 9.4 | 9.2, 8.8, 8.8 | 1.42 |
| realistic components | 14.7, 8.5, 12.6 | 9.9, 9.3, 9.8 | 1.28, within the old range |

| loads until the last copy, s | `4719ff91` | `268e3ba6` | old median over new |
| --- | --- | --- | --- |
| the universe | 13.7, 9.6, 9.6 | 9.5, 9.7, 10.3 | 0.99 |
| the deep forest, twice in each turn | 18.6, 12.1; 11.1, 15.9; 19.7, 18.7 | 25.4, 22.0; 26.7, 26.3; 24.7, 25.1 | **0.68** |
| the realistic universe | 8.8, 11.9, 6.9 | 8.2, 8.6, 8.9 | 1.02 |
| the realistic graph, twice in each turn | 12.9, 13.3; 14.9, 14.5; 11.4, 13.1 | 11.8, 12.2; 12.6, 11.9; 12.4, 12.5 | 1.07 |

**Two steps are slower in every run.** Cold lineage takes about 600 ns of processor time a row, where it took 460. The forest's load takes 790 to 1,040 ns, where it took 690 to 960, so most of its loss is waiting.
Deep components write 31 to 39 bytes a row, where they wrote 53 to 62, and take as much processor time as before. So their gain may be the shared disk's. In the old build's third run of them, a node gave up its partitions with no fault.

The forest's loss comes from the disk. With the nodes' folders in memory (`tmpfs`), the builds took turns again, and each turn loaded the forest twice. We did not trace the new build's waits for the disk further, nor cold lineage.
The host took 27 processor seconds away during the old build's first turn.

| seconds, folders in memory | `4719ff91` | `caff3df0` |
| --- | --- | --- |
| the load on cold nodes | 18.5, 11.4, 10.9 | 11.6, 11.0, 11.4 |
| the second load | 9.0, 7.7, 8.1 | 8.3, 8.5, 8.4 |
| deep paths after the first | 5.3, 4.8, 4.9 | 5.2, 5.3, 5.3 |
| and after the second | 3.7, 3.6, 3.5 | 4.2, 3.5, 3.6 |

## Noisy nodes

Twenty nodes of one thread and 2,500 MB had a core each, and were kept to the first compiler (`-XX:TieredStopAtLevel=1`). After a warm-up, each step ran calm and then with noise. One or two nodes at a time ran at 15 to 50% of their speed,
and about every 15 s one was stopped for 2 to 4 s. The universe had 280 million rows, and the forest 100 million. A script outside the project did this, and `bin/benchmark --scenarios noisy` plays the same kind of noise.
The *ideal* is the ratio if only the stopped time were lost. Noisy answers equalled the calm ones. The column for `4719ff91` is one earlier run with another seed, on another machine.

| `517bf4b4` | seed | calm, s | noisy, s | ratio | ideal | epochs with noise | `4719ff91`: calm, noisy, epochs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| loading the universe | 9341 | 22.3 | 25.0 | 1.12 | 1.06 | 9 | 39, 165, 50 |
| lineage | 9341 | 20.0 | 35.2 | **1.76** | 1.08 | 6 | 55, 165, 43 |
| loading the forest | 9341 | 8.7 | 11.1 | 1.28 | 1.03 | 4 | 24, 62, 12 |
| | 9342 | 8.9 | 11.0 | 1.24 | 1.03 | 0 | |
| shortest paths | 9341 | 14.9 | 29.8 | **2.01** | 1.04 | 6 | 31, 81, 22 |
| | 9342 | 14.6 | 35.3 | **2.41** | 1.06 | 6 | |
| components | 9341 | 14.4 | 22.4 | **1.56** | 1.04 | 1 | 62, 187, 47 |
| | 9342 | 16.9 | 46.9 | **2.78** | 1.05 | 5 | |

The build `5e1e6c9f` did no better. It put off evening out for five minutes and spared slow processors some tests, both of which were then taken back. The host took processors away during the runs marked with a star, for 257 and 83 processor seconds, and for 11 during the other.

| `5e1e6c9f` | seed | calm, s | noisy, s | ratio | ideal | epochs with noise |
| --- | --- | --- | --- | --- | --- | --- |
| loading the universe | 9343* | 24.5 | 36.9 | **1.50** | 1.05 | 11 |
| lineage | 9343* | 22.3 | 29.0 | 1.30 | 1.04 | 6 |
| loading the forest | 9342* | 11.4 | 14.8 | 1.30 | 1.04 | 4 |
| | 9343 | 7.7 | 11.8 | **1.53** | 1.06 | 4 |
| shortest paths | 9342* | 18.0 | 60.6 | **3.36** | 1.06 | 9 |
| | 9343 | 13.5 | 36.2 | **2.68** | 1.06 | 4 |
| components | 9342* | 18.4 | 56.7 | **3.08** | 1.05 | 5 |
| | 9343 | 12.9 | 39.5 | **3.06** | 1.07 | 7 |

The last runs were of `caff3df0`, and held the worst case of all. We kept no logs of them.

| `caff3df0`, seed 9344 | calm, s | noisy, s | ratio | ideal | epochs with noise |
| --- | --- | --- | --- | --- | --- |
| loading the universe | 18.6 | 27.9 | **1.50** | 1.06 | 9 |
| lineage | 18.2 | 33.1 | **1.82** | 1.05 | 1 |
| loading the forest | 7.9 | 10.6 | **1.33** | 1.06 | 0 |
| shortest paths | 14.3 | 22.9 | **1.60** | 1.04 | 1 |
| components | 14.0 | 71.9 | **5.15** | 1.08 | 15 |

**What stands in the way.** Our first guess was the epochs, but in the logs of `5e1e6c9f` their stalls are a small part. With seed 9343, the two recursions lost 49 s, and the leader logged 6.4 s of standing still, in eleven stalls of at most 1.1 s.
The rest is probably waiting for slow nodes, since each of 900 layers needs every partition. Six nodes were named sick in those 75 s, at 9 to 21% of the others' speed, and only two of them gave up their partitions.
A node stays slow for only 5 to 20 s here, and a move takes about five to notice and prepare. Several were called off because another node had stalled. Nodes that were stopped for 2 to 4 s were still evicted three or four times in a run, and were back within two seconds.

At `517bf4b4` and with no noise, one worker was stopped for good halfway through each query. That cost 6 to 9 s, and two epochs.

| `517bf4b4`, seed 9341 | calm, s | a node lost, s | ratio |
| --- | --- | --- | --- |
| lineage | 18.9 | 24.6 | 1.30 |
| shortest paths | 16.3 | 24.1 | **1.48** |
| components | 17.7 | 26.6 | **1.51** |

## One galaxy

`taskset -c 0-7 bin/benchmark --scenarios galaxies --rows 20M --nodes 4 --threads 2` ran once for each seed, without TLS. The first build was `517bf4b4`, and the others `b4fc849c`.
`mergers` and `ex-situ` [run in stages](../decisions/lookups-round-silent-nodes.md#what-is-left), and were left out. Shortly before 0.2.0 they took 48 and 52 ms, so they have become slower.

| ms | seed 9341 | 9342 | 9343 |
| --- | --- | --- | --- |
| one question on new nodes: the five programs' medians | not kept | 79 to 107 | 78 to 120 |
| the same on warm nodes | 49 to 77 | 54 to 75 | 73 to 104 |
| forty analysts, warming up: answers a second; median, slowest 1% | 101; 355, 1,084 | 114; 322, 936 | 108; 350, 827 |
| the same, warm | 127; 312, 628 | 123; 321, 638 | 105; 374, 866 |
| twenty a second beside two heavy queries: median, slowest 1%, worst | 226, 892, 980 | 215, 781, 840 | 297, 709, 812 |
| the same, each node but the leader silent for 9 s in turn | 184, 852, 1,042 | 198, 778, 979 | 176, 825, 1,068 |
| the same, the leader lost | 493, **4,151**, 4,230 | 310, **3,864**, 4,023 | 335, **4,179**, 4,267 |
| the same, on noisy nodes | 5,424, **38,033**, 43,105 | 791, **3,064**, 4,262 | 4,423, **20,279**, 37,176 |
| a heavy query in seconds: alone, in the calm case, on noisy nodes | 1.0, 1.8, 8.5 | 0.7, 1.7, 6.2 | 0.7, 2.1, 11.4 |
| answers that were compared with stages, and agreed | 5,190 | 5,432 | 4,840 |

The noise slows one or two of only four nodes, and questions keep arriving at the same rate, so waits add up. We kept no logs, and did not find which step waits. A likely cause is that queries go round a silent node, and not round a slow one.
Shortly before 0.2.0, with TLS, the calm case had a median of 130 to 151 ms and a slowest 1% of 320 to 630 ms, and forty analysts got 126 to 141 answers a second. So the calm figures look worse too, but the builds did not run in turns.

## The library beside DuckDB

`taskset -c 0-7 bin/benchmark --library --rows 20M --nodes 4 --threads 2 --loss none` ran at `b4fc849c`. Each time is the best of three first runs, and every answer equalled DuckDB's.
As geometric means, the library has 0.78 times DuckDB's speed, and the analysts' programs 0.35. [At `0a4c7779`](library-beside-duckdb.md) they had 0.80 and 0.41.

| the library | Accrete, s | DuckDB, s | analysts' programs | Accrete, s | DuckDB, s |
| --- | --- | --- | --- | --- | --- |
| `shortest-paths` | 0.47 | 1.50 | `velocity-grid` | 0.20 | 0.42 |
| `shortest-routes` | 1.59 | 2.42 | `early-giants` | 0.32 | 0.28 |
| `components` | 1.71 | 2.60 | `star-formation` | 0.24 | 0.19 |
| `breadth-first` | 0.71 | 1.00 | `newborn-haloes` | 0.31 | 0.24 |
| `gadget4-trees` | 3.61 | 3.77 | `mass-loss` | 0.74 | 0.48 |
| `main-branch` | 1.93 | 1.93 | `major-pairs` | 0.85 | 0.44 |
| `descendants` | 3.24 | 3.03 | `progenitor-mass` | 0.82 | 0.26 |
| `formation-time` | 1.81 | 1.69 | `lone-centrals` | 0.45 | 0.13 |
| `sublink-trees` | 3.57 | 3.24 | `mass-function` | 0.18 | 0.05 |
| `merger-tree` | 1.99 | 1.63 | `merger-rate` | 0.99 | 0.25 |
| `lineage` | 1.44 | 1.06 | `overweight-haloes` | 0.39 | 0.09 |
| `ex-situ` | 3.43 | 2.18 | `stripped-particles` | 0.43 | 0.08 |
| `progenitors` | 1.11 | 0.66 | `tully-fisher` | 0.33 | 0.04 |
| `mergers` | 2.87 | 1.59 | `heaviest-haloes` | 0.53 | 0.06 |
| `forests` | 4.80 | 2.54 | `satellite-counts` | 0.70 | 0.05 |
| `infall` | 4.02 | 2.01 | | | |
| `particle-lineage` | 1.44 | 0.68 | | | |
| `overlap-trees` | 2.09 | 0.79 | | | |
| `from-galacticus` | 1.54 | 0.26 | | | |

Four programs ran again on fresh nodes, where we were slower: `shortest-paths` took 0.52 s against DuckDB's 1.44, `components` 1.75 against 2.52, `lineage` 1.67 against 0.94, and `from-galacticus` 1.92 against 0.24.

## Refreshes

`taskset -c 0-7 bin/benchmark --scenarios refresh --rows 20M --nodes 4 --threads 2 --seed 9341` ran once at `b4fc849c`, for the `-trees` programs. The last refresh of each equalled its fresh run. **After ten snapshots a refresh is slower than a fresh run.**

| seconds | 900 snapshots: first run with saving | three refreshes | fresh run | 12 snapshots: first run with saving | three refreshes | fresh run |
| --- | --- | --- | --- | --- | --- | --- |
| `overlap-trees` | 4.01 | 1.23, 0.83, 0.76 | 1.92 | 2.59 | 1.76, 1.23, 1.26 | 1.00 |
| `gadget4-trees` | 4.92 | 1.91, 1.31, 1.39 | 3.31 | 2.18 | 2.65, 2.22, 2.17 | 1.41 |
| `sublink-trees` | 2.97 | 1.67, 1.49, 1.35 | 2.66 | 1.30 | 1.85, 2.06, 1.70 | 0.98 |

## Sums along trees, and steps

One node of `b4fc849c` had two threads and 4 GB, on two cores of a busy machine. The trees had 4 million haloes in 100 snapshots, with random ids, and 8% of the links went to twenty haloes in each snapshot. Both sums gave the same digest.
The first pass met a cold node, built the indexes, and shared its cores with a build.

| seconds | four passes |
| --- | --- |
| shortest paths over the same links | 3.5, 1.2, 1.4, 1.1 |
| subtree masses, in one rule | 5.8, 2.7, 2.4, 2.5 |
| the same, with leaves in a rule of their own | 11.1, 7.9, 8.5, 7.9 |
| 100 steps of PageRank on four edges | 8.8, 7.8, 5.7, 4.6 |

## The manual's other figures

| figure | what became of it |
| --- | --- |
| The console's picture showed a query of 0.1. | It was taken again, with 20 million edges of the deep forest on four nodes that shared two cores. |
| Five charts of older builds were in `docs/images`. | Only the journal showed them, so they moved here. |
| A warm node answered lineage twice as fast as DuckDB on 100 million rows, and loading Parquet took two to four times as long. | Removed, and not measured again. [The first](../decisions/middling-stages.md#beside-duckdb) stays in the journal. |
| Shortest paths join an edge about three times at most. | Removed, since [it does not hold for every graph](../decisions/bounded-waste.md#what-is-left). |
| A move pauses queries for a second or two. | The manual now adds [what noisy machines showed](../decisions/after-a-loss-among-many.md). |
| Data beyond memory; the bytes of a cell and of a vertex in components. | They were measured on earlier builds of this release, and not again. [The first](../decisions/beyond-memory.md) needs a control group and many minutes for each case. |
| Timeouts, limits and sizes of buffers. | They are constants of the code, and not measurements. |
