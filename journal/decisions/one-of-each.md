# One of each policy

Most of these mechanisms had each answered one measured slowdown, and together they made the leader hard to reason about.

| | before | now |
| --- | --- | --- |
| failure detectors | two, and a fixed 1.2 s among coordinators | [one](failure-detection.md#one-detector-again), and one `AdaptiveTimeout` whose floor is `--failure-timeout` |
| switches on the number of nodes | at 8 (four constants), 20, 33 and 48, at 16 on a host, and two multipliers; in ten files | at 8, 20 and 48, at 16 on a host, and the two multipliers; all in `ClusterSize` (we overlooked five more at first) |
| what "is redoing" steers | admission, handovers, a worker's time slices and its rests | nothing: it only feeds `lost_seconds` and the state `recovering` |
| ages that make a query small, in the leader | 3, 4, 10, 10 and 24 s | 3 s or 4 million rows (`ServiceClass`), and 10 s for a long stage (`RunningStage`) |
| ways to give up a stage | five callers, each with its own tidying | `StageLifecycle.abandon` |

**`lost_seconds`.** We switched its three uses off (`ee8dc088`), and ran three shortest-path queries at once on twelve slow simulated
nodes, eight seeds each. A victim was any node, and came back after 3 s.

| simulated seconds | with them | without |
| --- | --- | --- |
| one crash: to the last answer | 202 to 216 | 192 to 207 |
| a crash every 15 s: to the last answer, seven seeds | 911 to 1,173 | 722 to 1,036 |
| there, the worst `lost_seconds` of each seed | 24 to 36 | 29 to 56 |
| there, the worst seed: time, and `lost_seconds` | 2,779 and 444 | 3,329 and 417 |

They made the metric look better and the queries slower, since a returning node was kept idle. They were added for
[24 starved machines](overload.md), and that run was not repeated. In the worst seed, with or without them, crashes came faster
than their work was redone for several minutes. That has [since been mended](runs-of-crashes.md).

## Kept

- **The switch at 20 nodes.** We tried to merge it with the one at 48, but it was made for those 24 machines, where it
  guards promise 4, and it cost 18% at 16 nodes. We had no measurement to set against either.
- **Two orders for one tree.** `SpanningTree` lays out both the control tree and the waves' tree, but their nodes cannot come in one order. The
  control tree needs coordinators first, so that they hear the leader fall silent. The waves need owners first, because nobody waits for a node that owns
  nothing, and on a large cluster a coordinator often owns nothing.
- **Two bulk transfers.** A part is immutable and has a known length and checksum, so its receiver pulls it from any mix of holders (`Download`). A
  checkpoint is an open-ended stream that only its owner can make, and each chunk changes the one before (`ChunkWindow`). We found nothing but the word
  *window* to share, and did not build a common one.
- **The worker's own notion of a light stage.** It must be decided within a millisecond, long before the leader knows anything.

## Small mechanisms, switched off

Seven mechanisms had several thresholds each, and no recent figure. Timing whole benchmarks on our busy machine told us nothing: one query took 13 s and then
21. So a working copy read its switches from a file while it ran, and the variants took turns on one warm cluster of two nodes of two threads. The figures
are the workers' processor seconds, as the median and range of five runs. Digests were equal. No large cluster was tried.

| switched off | where it mattered most | with it | without | |
| --- | --- | --- | --- | --- |
| `BloomFilter` | components, 30 million power-law edges | 3.3 (3.1 to 3.3) | 5.9 (5.6 to 6.0) | kept |
| `AdjacentRowCombiner` | each halo's least particle, 40 million rows | 0.76 (0.74 to 0.84) | 1.95 (1.85 to 2.01) | kept |
| one lookup for a run of equal keys | lineage, 40 million rows, first run | 5.8 (5.6 to 6.3) | 7.2 (5.8 to 8.4) | kept |
| bypassing a `SenderCombiner` that rarely helps | components, 10 million deep edges | 7.6 (6.9 to 8.4) | 8.6 (8.4 to 9.1) | kept |
| growing a `SenderCombiner` | shortest paths, 30 million power-law edges | 1.77, and 40 MB sent | 1.90, and 54 MB | kept |
| holding a commit for the next plan | a walk's median at the peak of `lookups`, three runs | 146 to 163 ms | 178 to 220 ms | kept |
| the careful start of delta-stepping | see below | | | **removed** in `92dfb6b3` |

Two of those that were kept miss the bar of 15% in time. The bypass gains 12%, but on the main job, which must not get slower. Growth gains 7%, and saves a quarter
of the bytes, which cost almost nothing between two processes of one machine.

**The careful start** let the firings of a wave grow only by half for a stage's first half second, on clusters of up to 32 nodes. It had four thresholds. These are
six runs of `--scenarios waste` on four nodes, for graphs with weights up to 256:

| edges | joins over Dijkstra's, with it | without | seconds, with it | without |
| --- | --- | --- | --- | --- |
| random, 125,000 | 1.2 to 1.4 | 4.4 to 5.3 | 0.23 to 0.43 | 0.14 to 0.30 |
| random, 1 million | 1.2 to 1.5 | 1.8 to 2.6 | 0.20 to 0.31 | 0.09 to 0.25 |
| random, 8 million | 1.0 to 1.1 | 1.1 to 1.2 | 0.42 to 0.71 | 0.40 to 0.62 |
| grid, 8 million | 1.5 to 1.6 | 1.4 to 1.5 | 2.1 to 3.6 | 2.1 to 3.1 |

It improved a count on tiny graphs, and no time. **So the aim of 1.5 times Dijkstra's joins is now missed up to a million edges.** The worst that we saw, with weights up to 32,768, was 6.8 times. It holds from 8 million.

## What the redesign still lacks

- **A small query has more than one definition.** The leader has one (`ServiceClass`), and the planner one (`Heuristics`). A worker has two of its own, for resting
  (`StageTask`) and for taking turns in memory (`SpillScheduler`), and `SpaceAdmission` judges by bytes. Each is decided where the others' figures are not yet known.
- **Checkpoints have exceptions besides the plan's mark.** `CheckpointPolicy` decides when a stage that would be recomputed needs them after all, and `CheckpointGate`
  holds them back during a seal and after a refusal. The first guards promise 4.
- **The `Worklist` is still mutable.** No logical pass sees it, but 16 classes of the physical planner do, where 28 did.
- ***Lookup* has two meanings:** a selective query, and a search of an index.

## Lines and thresholds

`bin/code-size COMMIT` prints these. Lines are of main sources, with comments. Thresholds are named numeric constants, which include tags, offsets and units. Numbers
that are written in place, or in a record of settings, are not counted.

| module (and its old name) | lines at `0106c5a` | `87f65b67` | `265a047c` | thresholds at `0106c5a` | `87f65b67` | `265a047c` |
| --- | --- | --- | --- | --- | --- | --- |
| `core` (`base`) | 4,339 | 7,093 | 7,420 | 36 | 66 | 75 |
| `compiler` (`language`) | 12,319 | 18,921 | 20,289 | 74 | 105 | 96 |
| `runtime` (`engine`) | 12,021 | 14,597 | 15,233 | 122 | 141 | 139 |
| `storage` | 4,097 | 4,283 | 4,356 | 78 | 79 | 78 |
| `control` | 8,999 | 12,748 | 13,638 | 106 | 147 | 151 |
| `server` and `client` (`cluster`) | 6,806 | 10,848 | 11,416 | 74 | 120 | 125 |
| `cli` | 5,117 | 5,562 | 5,622 | 45 | 27 | 25 |
| `formats` | 2,743 | 5,024 | 5,038 | 34 | 65 | 63 |
| `workloads` | 1,711 | 2,203 | 2,203 | 22 | 35 | 35 |
| `verification` | 10,083 | 12,684 | 13,472 | 42 | 47 | 51 |
| `benchmarks` | 2,068 | 3,432 | 3,654 | 21 | 29 | 29 |
| all | 70,303 | 97,395 | 102,341 | 654 | 861 | 867 |

**Every module has grown since `0106c5a`.** We read through the product's constants, most of them beside their uses. 33 meant the same as another, or
belonged to the careful start, and are gone; new features have added others since. The rest bound a queue or a request, size a buffer, set a timeout, or describe a file format. Giving unrelated ones a common
name would only have hidden them. A search of the class files found no unused class, and no unused method but some accessors of records and a few that serve tests. A search for repeated
passages gave 343 pairs, of which 323 were alike only in shape. We merged two, the checkpoints of two stores and two options of the command line. The others that we opened
are lists of operators or options. `bin/coverage runtime` gives 94%.
