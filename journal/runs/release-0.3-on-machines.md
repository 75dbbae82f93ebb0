# Release 0.3 on 200 machines

## The questions

1. What does the main job take at full size, on a fresh seed, with a machine lost in each load and each query, and how much do three runs differ? The realistic graph has not run at this size since 0.2.0, and its components never have.
2. What does the leader's loss cost? How long do forty analysts wait for one galaxy beside a heavy query?
3. Do 1,000 nodes find the components and shortest paths of 2 billion power-law edges with a hub of 50 million?
4. What breaks first at four times the rows?

Stragglers, relays and a leader's load show only on about 200 machines.

## The answer

**No step is within twice the limit, and none meets its target.** The loads take 2.8 to 4.1 times the limit, shortest paths 4 to 7, lineage 5 to 7, and components 9 to 19.
Every answer that came was exact. **Questions about one galaxy take seconds at this size, and the first load on 1,000 nodes failed.**

The machines were virtual, with 2 cores and 8 GB. Nodes ran from an unpacked release, with `--threads 2 --memory 6G` and TLS, on 30 billion rows from seed 7351. In each step one machine was stopped for good, so the last step began with 188.
Before a step we waited up to 75 s for missing copies, and that wait is not counted. Only a query's first run had cold code.
The first four steps ran an earlier form of `bc0df678`. All nodes were then restarted with the code of `a6370ed1`, which is the release's, and the limits were measured meanwhile.

| step, with a machine lost | seconds, each run | worst | target | limit, s | times the limit | `4719ff91`: s, times | computing, % | sending | on disk | upkeep | stolen | waiting | bytes sent a row |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading the deep forest | 183 | | 180 | 59 | 3.1 | 1,065; 12, none lost | 26 | 34 | 8 | 10 | 11 | 11 | 47 |
| its shortest paths | 91, 92, and 89 with the leader lost | **92** | 70 | 21 | 4.1 to 4.3 | 240; 10 | 29 | 29 | 1 | 9 | 4 | 28 | 11 |
| its components | 368, 598 | **598** | 120 | 39 | 9.3, 15 | 1,139; 19 | 22 | 27 | 3 | 4 | 5 | 38 | 67 |
| loading the realistic universe | 120 | | 100 | 29 | 4.1 | 582; 14, none lost | 36 | 26 | 5 | 9 | 7 | 16 | 20 |
| its lineage | 100, 79, 78 | **100** | 60 | 15 | 5.2 to 6.6 | 355; 14, none lost | 25 | 13 | 1 | 7 | 4 | 50 | 5 |
| loading the realistic graph | 159 | | | 57 | 2.8 | not run; 451 in 0.2.0 | 32 | 34 | 7 | 6 | 11 | 10 | 44 |
| its shortest paths | 263 | | 71 | 36 | 7.4 | not run; 259 in 0.2.0 | 25 | 26 | 1 | 3 | 4 | 40 | 35 |
| its components, in [the first sitting](#the-first-sitting) | 453 | | 49 | 24 | 19 | not run | 13 | 19 | 1 | 6 | 13 | 48 | 30 |

The shares are of each first run. `4719ff91` ran on other machines and another seed. [The last table](200-machines-with-less-work.md) was quicker in every step that it has, on machines whose random update took 19 ns, and not 26.

- The second run of components began a minute after the restart, and the leader moved over 600 partitions during it to even out the load. So it shows what a query costs after a restart. It is also the only run of the forest's components on the release's code.
- The realistic graph's shortest paths began while the last loss's copies were still missing.
- The queries reported 6 to 39 s for their lost machine, and 10 s for the leader. The loss of the leader made shortest paths no slower than that of a worker.

**What was planned and not done.** Time ran out, since two faults had to be mended first. The forest's components ran twice, and each query of the realistic graph once. Nothing was pushed beyond the target, so the fourth question is open.

## What stands in the way

| target | what stands in the way | the measurement |
| --- | --- | --- |
| loads | The pass is bound by processors, and most of their work is sending. Then comes the tail of the slowest makers. | The forest's pass has 40% sending and 9% waiting until 90% of the machines finish, at 114 s. The last needs 29 s more, and the lost machine's copies another 18. |
| deep paths | Each of 900 layers takes 84 ms, at the pace of the slowest machines. | The mean machine waits for 28 to 34% of the time, and the five least idle for 14 to 18%. Each sends 158,000 packets, where 120,000 are the aim. |
| deep components | The flood sends each offer twice. Every machine unites all contacts, and a slow owner keeps its own parts. The answer is written three times. | 191, 106 and 70 s. In the second stage one machine that lost 45% of its time worked alone for 40 s. An edge costs 67 bytes, where 40 are the aim. |
| lineage | The counts are bound by processors, and each later pass waits for its slowest machine. | The counts take 35 to 46 s. The later passes have 33 to 86% waiting. |
| realistic paths | The window of distances moves on only as the slowest machine does, once in a wave of 0.2 s. [A wider one wastes more than it gains.](../decisions/bounded-waste.md#the-limit-on-200-machines) | 41% waiting, at 1.2 joins an edge. |
| realistic components | All machines wait for credit from the slowest, and a loss repeats the flood so far. | [The stages](../decisions/scouts.md#what-200-machines-showed) |
| few epochs, and moves of 1 s | Evening out begins a minute after a loss, in mid-query, and gives slow machines their partitions back. Most planned moves are called off. | Shortest paths of the realistic graph had 11 epochs. Moves stood the stages still for up to 14 s. In the second run of components, 15 moves were prepared, and 2 were made. |

The forest's flood left 7.2 million cells in both runs, where it had left 4.3 million on the other seed and without scouts. We did not find out which of the two causes that.

## One galaxy

Forty analysts asked about a catalogue of 8 million haloes. Twenty questions were due each second, and each analyst had one out at a time. **The cluster answered only four to seven a second, so the aim of one second is missed by far.**
The table has the cluster's own seconds, from the leader's log. From when a question was due, the median was 7 to 10 s even with no other query.

| | questions | quickest | median | slowest 1% | gave up being small |
| --- | --- | --- | --- | --- | --- |
| with no other query, from cold code on | 236 | 0.6 | 3.0 | 47 | 13 |
| beside shortest paths of the realistic graph | 1,911 | 1.0 | 3.0 | 125 | 107 |

A question that waits for five seconds starts again in stages, on all machines. That also slowed the heavy query, which had 7.7 of its 12.5 billion facts when it reached its limit of 480 s.
We stopped the analysts before they had caught up, so **their answers were not compared.** We did not profile the leader, which has two cores.

## 1,000 nodes

Each machine ran five nodes of one thread and 1,200 MB. The data was `generate graph --seed 6 --rows 2000M --hub 50000000`, whose [answers](scale-runs.md) come from a single-machine program.

| | 0.2.0 | the first sitting | the second sitting, with [the leader's fix](../bugs/leader-falls-behind-for-good.md) |
| --- | --- | --- | --- |
| the load | 167 s | 300 s, in which 145 live nodes were evicted. | **The first load failed** after 85 s, when its client found no leader. A second took 129 s, and evicted 10 live nodes. |
| shortest paths, a host lost | 44 s | Nearly done at its limit of 240 s, after five more faults and 18 billion joins. | 57 s, exact. It reported 33 s lost. |
| shortest paths, none lost | | 63 s, exact | not run |
| components, a host lost | not run | The leader fell behind for good. | 218 s, exact. It reported **82 s** lost. |

A load's tasks link every node to every other, which is about 5,000 links on each host. We suspect that dialling them starves the hosts, since the second load found them open, but we did not measure it.
The second load's client had `ACCRETE_PATIENCE=200s`. One host had been stopped before it, and the failed load was still listed.

## The first sitting

Other machines ran `517bf4b4` first. They lost 11 to 15% of their time to other tenants, and ten of them about half. The realistic graph loaded in 262 s, against a limit of 83. Both of its queries then showed a fault that no smaller run had shown.

- Shortest paths had a fifth of their facts after 220 s, because [the window swung between boundless and closed](../decisions/bounded-waste.md#the-limit-on-200-machines).
- Components [never recovered from their loss](../bugs/delay-taken-for-a-lost-message.md). With that mended, and with scouts, they took the 453 s of the table.

## Each phase

`bin/benchmark report` printed these. The last column is about the five machines that were least idle. `realistic-paths.1` ran beside the analysts, and `realistic-components.b` is of the first sitting.

**load-deep-forest.lost: 183.4 s, loaded, 1 epochs. Acknowledged after 165.4 s.**

- At 69 s, node 150 was stopped for good.

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generating | 0 | 21, 21, 22 | 60 | 7 | 1 | 10 | 2 | 21 | 10 | 2 | 2625 | 4 | 12, 9, 0.8x |
| until the acknowledgement | 22 | 98, 114, 143 | 20 | 40 | 9 | 10 | 12 | 9 | 7071 | 280 | 7297 | 1420 | 7, 17, 1.2x |
| the last copies | 165 | 2, 18, 18 | 0 | 5 | 2 | 2 | 1 | 90 | 8 | 2 | 7 | 390 | 65, 13, 7.2x |
| all | 0 | 118, 135, 183 | 26 | 34 | 8 | 10 | 11 | 11 | 7088 | 284 | 9928 | 1814 | 15, 14, 1.2x |

**deep-paths.1: 91.0 s, exact, 2 epochs.**

- At 30 s, node 77 was stopped for good.
- At 30 s: node 77 went silent (15 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distance | 0 | 76, 76, 79 | 30 | 29 | 0 | 8 | 3 | 29 | 1024 | 141 | 324 | 531 | 18, 8, 1.2x |
| ... sealing and copying | 79 | 9, 10, 12 | 19 | 35 | 13 | 10 | 10 | 13 | 584 | 17 | 839 | 143 | 6, 12, 1.2x |
| all | 0 | 82, 85, 91 | 29 | 29 | 1 | 9 | 4 | 28 | 1610 | 158 | 1165 | 684 | 17, 9, 1.1x |

**deep-components.1: 367.9 s, exact, 4 epochs.**

- At 60 s, node 133 was stopped for good.
- At 60 s: node 133 went silent (24 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| component.cells, component.contacts | 0 | 163, 164, 169 | 27 | 31 | 0 | 5 | 4 | 32 | 4536 | 296 | 1209 | 951 | 15, 10, 1.1x |
| ... sealing and copying | 169 | 17, 19, 22 | 13 | 27 | 9 | 5 | 7 | 39 | 786 | 22 | 1398 | 67 | 20, 16, 1.3x |
| component.best_seeds | 191 | 63, 70, 106 | 22 | 23 | 2 | 4 | 5 | 44 | 1266 | 99 | 5 | 417 | 25, 27, 1.5x |
| ... sealing and copying | 298 | 48, 58, 68 | 25 | 36 | 12 | 5 | 11 | 10 | 3415 | 104 | 5204 | 1695 | 5, 15, 1.3x |
| all | 0 | 336, 347, 368 | 22 | 27 | 3 | 4 | 5 | 38 | 10106 | 528 | 7893 | 3187 | 22, 12, 1.2x |

**deep-paths.2: 91.8 s, exact, 2 epochs.**

- At 45 s, node 31 was stopped for good.
- At 45 s: node 31 went silent (20 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distance | 0 | 75, 75, 78 | 29 | 30 | 1 | 4 | 3 | 34 | 1078 | 144 | 363 | 722 | 18, 23, 1.1x |
| ... sealing and copying | 79 | 9, 13, 13 | 14 | 30 | 10 | 5 | 8 | 33 | 585 | 17 | 841 | 141 | 10, 23, 1.3x |
| all | 0 | 82, 84, 92 | 28 | 30 | 1 | 4 | 4 | 33 | 1667 | 160 | 1207 | 873 | 17, 21, 1.1x |

**deep-components.2: 598.0 s, exact, 8 epochs.**

- At 100 s, node 164 was stopped for good.
- At 100 s: node 164 went silent (39 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| component.cells, component.contacts | 0 | 396, 400, 420 | 15 | 23 | 1 | 4 | 3 | 54 | 6628 | 519 | 2789 | 3390 | 32, 12, 1.2x |
| ... sealing and copying | 421 | 22, 24, 30 | 14 | 26 | 9 | 8 | 7 | 36 | 924 | 29 | 1599 | 496 | 23, 20, 1.2x |
| component.best_seeds | 451 | 51, 54, 71 | 29 | 28 | 2 | 5 | 7 | 28 | 1317 | 95 | 16 | 51 | 13, 22, 1.4x |
| ... sealing and copying | 523 | 50, 62, 70 | 26 | 35 | 12 | 5 | 12 | 10 | 3434 | 106 | 5298 | 1785 | 4, 18, 1.3x |
| the answer's last copies | 593 | 1, 4, 5 | 0 | 46 | 16 | 8 | 10 | 20 | 384 | 11 | 392 | 266 | 5, 21, 3.1x |
| all | 0 | 561, 574, 598 | 17 | 24 | 2 | 5 | 5 | 48 | 12738 | 768 | 10096 | 5994 | 28, 13, 1.2x |

**deep-paths.leader: 88.5 s, exact, 3 epochs.**

- At 30 s, node 0 was stopped for good.
- At 30 s: leader 0 was replaced; node 0 went silent (10 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distance | 0 | 72, 73, 76 | 31 | 32 | 0 | 5 | 4 | 28 | 1246 | 150 | 514 | 618 | 14, 15, 1.1x |
| ... sealing and copying | 76 | 7, 10, 12 | 21 | 36 | 12 | 6 | 10 | 15 | 609 | 19 | 878 | 94 | 5, 17, 1.4x |
| all | 0 | 80, 82, 88 | 31 | 32 | 1 | 5 | 4 | 27 | 1862 | 169 | 1399 | 744 | 14, 16, 1.1x |

**load-realistic-universe.lost: 119.9 s, loaded, 2 epochs. Acknowledged after 119.9 s.**

- At 39 s, node 92 was stopped for good.

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generating | 0 | 23, 24, 24 | 62 | 5 | 3 | 11 | 2 | 18 | 2 | 2 | 811 | 15 | 11, 11, 1.0x |
| until the acknowledgement | 24 | 69, 79, 96 | 29 | 32 | 6 | 8 | 9 | 16 | 3015 | 145 | 3454 | 524 | 14, 10, 1.4x |
| all | 0 | 93, 103, 120 | 36 | 26 | 5 | 9 | 7 | 16 | 3016 | 147 | 4265 | 542 | 14, 8, 1.3x |

**realistic-lineage.1: 99.9 s, exact, 3 epochs.**

- At 15 s, node 17 was stopped for good.
- At 15 s: node 17 went silent (6 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| error#2, counts over member, index of member | 1 | 18, 20, 27 | 59 | 5 | 1 | 7 | 2 | 27 | 4 | 3 | 307 | 253 | 18, 2, 1.5x |
| ... sealing and copying | 28 | 13, 15, 18 | 29 | 27 | 1 | 10 | 9 | 24 | 374 | 26 | 157 | 187 | 8, 13, 1.6x |
| groups of min in member_snapshots.missing, a | 47 | 11, 12, 12 | 28 | 20 | 0 | 13 | 5 | 33 | 71 | 14 | 40 | 12 | 8, 20, 1.3x |
| min in member_snapshots.missing, confirmed c | 61 | 6, 6, 6 | 20 | 11 | 1 | 10 | 3 | 56 | 24 | 3 | 31 | 63 | 24, 18, 1.2x |
| ... sealing and copying | 66 | 4, 4, 4 | 8 | 12 | 2 | 6 | 3 | 68 | 20 | 2 | 49 | 0 | 23, 36, 1.1x |
| error#1, arrival, first_matched | 70 | 11, 11, 11 | 7 | 9 | 1 | 5 | 3 | 75 | 40 | 5 | 57 | 13 | 33, 17, 1.5x |
| ... sealing and copying | 81 | 10, 10, 10 | 6 | 13 | 4 | 5 | 2 | 69 | 74 | 6 | 118 | 190 | 23, 14, 1.2x |
| origin, error#4 | 91 | 5, 5, 5 | 18 | 11 | 1 | 7 | 2 | 61 | 22 | 3 | 26 | 7 | 30, 10, 1.9x |
| ... sealing and copying | 96 | 2, 2, 2 | 10 | 22 | 6 | 6 | 5 | 50 | 55 | 3 | 74 | 0 | 25, 15, 1.5x |
| all | 0 | 93, 95, 100 | 25 | 13 | 1 | 7 | 4 | 50 | 716 | 68 | 915 | 836 | 32, 14, 0.9x |

**realistic-lineage.2: 79.0 s, exact, 1 epochs.**

- At 30 s, node 119 was stopped for good.
- At 30 s: node 119 went silent (9 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| error#2, counts over member, index of member | 0 | 15, 18, 21 | 67 | 6 | 0 | 3 | 2 | 22 | 7 | 3 | 306 | 58 | 8, 2, 1.4x |
| ... sealing and copying | 21 | 19, 20, 20 | 23 | 22 | 1 | 6 | 7 | 41 | 395 | 26 | 149 | 188 | 17, 10, 1.7x |
| groups of min in member_snapshots.missing, a | 41 | 8, 8, 8 | 32 | 23 | 1 | 6 | 4 | 34 | 74 | 12 | 48 | 0 | 14, 14, 1.2x |
| min in member_snapshots.missing, confirmed c | 51 | 9, 9, 9 | 11 | 9 | 1 | 3 | 1 | 75 | 40 | 4 | 47 | 58 | 39, 9, 1.0x |
| ... sealing and copying | 60 | 2, 2, 2 | 11 | 13 | 3 | 6 | 2 | 65 | 18 | 1 | 44 | 0 | 38, 11, 1.1x |
| error#1, arrival, first_matched | 63 | 4, 4, 4 | 19 | 15 | 1 | 7 | 3 | 55 | 38 | 4 | 54 | 21 | 25, 12, 1.6x |
| ... sealing and copying | 67 | 5, 5, 5 | 11 | 17 | 5 | 6 | 2 | 58 | 54 | 5 | 92 | 0 | 30, 12, 1.2x |
| origin, error#4 | 72 | 4, 4, 4 | 24 | 14 | 1 | 7 | 3 | 52 | 22 | 3 | 27 | 4 | 30, 10, 1.3x |
| all | 0 | 73, 75, 79 | 31 | 14 | 1 | 5 | 3 | 45 | 729 | 63 | 891 | 517 | 33, 10, 1.1x |

**realistic-lineage.3: 78.1 s, exact, 1 epochs.**

- At 45 s, node 44 was stopped for good.
- At 45 s: node 44 went silent (7 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| error#2, counts over member, index of member | 0 | 15, 17, 20 | 69 | 5 | 0 | 3 | 2 | 22 | 11 | 2 | 308 | 19 | 10, 2, 1.3x |
| ... sealing and copying | 20 | 11, 14, 14 | 30 | 26 | 2 | 7 | 9 | 25 | 367 | 23 | 158 | 185 | 6, 13, 1.4x |
| groups of min in member_snapshots.missing, a | 35 | 9, 9, 9 | 30 | 22 | 1 | 4 | 4 | 39 | 75 | 13 | 49 | 1 | 16, 15, 1.3x |
| ... sealing and copying | 44 | 9, 9, 9 | 3 | 7 | 1 | 2 | 1 | 86 | 25 | 2 | 40 | 1 | 63, 17, 1.1x |
| min in member_snapshots.missing, confirmed c | 53 | 4, 4, 4 | 20 | 10 | 1 | 5 | 2 | 62 | 18 | 2 | 25 | 12 | 29, 20, 1.4x |
| ... sealing and copying | 57 | 3, 3, 3 | 11 | 13 | 3 | 5 | 2 | 65 | 23 | 2 | 54 | 0 | 24, 28, 1.1x |
| error#1, arrival, first_matched | 60 | 3, 3, 3 | 23 | 14 | 1 | 7 | 4 | 51 | 30 | 3 | 47 | 3 | 19, 26, 1.3x |
| ... sealing and copying | 63 | 7, 7, 7 | 9 | 15 | 4 | 5 | 2 | 66 | 57 | 5 | 98 | 0 | 28, 28, 1.0x |
| origin, error#4 | 70 | 5, 5, 5 | 20 | 13 | 1 | 6 | 3 | 58 | 30 | 3 | 35 | 2 | 29, 15, 1.5x |
| all | 0 | 72, 73, 78 | 31 | 14 | 1 | 5 | 4 | 47 | 687 | 60 | 889 | 395 | 34, 10, 1.1x |

**load-realistic-graph.lost: 158.5 s, loaded, 2 epochs. Acknowledged after 152.9 s.**

- At 70 s, node 175 was stopped for good.

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generating | 0 | 23, 23, 24 | 68 | 6 | 1 | 9 | 3 | 12 | 6 | 3 | 2967 | 0 | 7, 10, 1.1x |
| until the acknowledgement | 24 | 91, 105, 129 | 24 | 40 | 8 | 5 | 13 | 10 | 6885 | 282 | 6569 | 1308 | 9, 14, 1.2x |
| the last copies | 153 | 1, 2, 6 | 0 | 5 | 5 | 5 | 1 | 84 | 3 | 1 | 3 | 351 | 54, 17, 0.0x |
| all | 0 | 114, 127, 158 | 32 | 34 | 7 | 6 | 11 | 10 | 6894 | 286 | 9539 | 1659 | 12, 12, 1.1x |

**realistic-paths.1: 480.1 s, unfinished, 7 epochs. It reached the time limit.**

- At 100 s, node 141 was stopped for good.
- At 100 s: node 141 went silent (43 s lost).
- At 258 s: node 10 gave up its partitions: its link carries 1.0 MB/s, against the others' 26 (55 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distance | 0 | 468, 469, 480 | 19 | 23 | 5 | 8 | 4 | 41 | 3082 | 680 | 1177 | 2395 | 5, 18, 0.7x |
| all | 0 | 468, 469, 480 | 19 | 23 | 5 | 8 | 4 | 41 | 3083 | 680 | 1178 | 2402 | 5, 18, 0.7x |

**realistic-paths.2: 262.6 s, exact, 11 epochs.**

- At 108 s: node 58 went silent (14 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distance | 0 | 221, 221, 227 | 25 | 26 | 0 | 3 | 4 | 41 | 4271 | 344 | 1078 | 1255 | 24, 14, 1.1x |
| ... sealing and copying | 227 | 14, 18, 24 | 18 | 41 | 14 | 5 | 12 | 9 | 1315 | 38 | 1807 | 266 | 4, 21, 1.0x |
| the answer's last copies | 250 | 1, 9, 12 | 0 | 6 | 1 | 1 | 1 | 90 | 30 | 2 | 29 | 19 | 64, 15, 0.7x |
| all | 0 | 231, 233, 263 | 25 | 26 | 1 | 3 | 4 | 40 | 5616 | 384 | 2914 | 1540 | 25, 14, 1.1x |

**realistic-components.b: 453.3 s, exact, 7 epochs.**

- At 60 s, node 31 was stopped for good.
- At 1 s: node 132 went silent (42 s lost).
- At 60 s: node 31 went silent (223 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| component.cells, component.contacts | 0 | 323, 324, 331 | 13 | 18 | 0 | 6 | 13 | 49 | 2615 | 337 | 607 | 1723 | 9, 44, 1.2x |
| ... sealing and copying | 332 | 6, 6, 6 | 15 | 11 | 4 | 10 | 10 | 50 | 58 | 3 | 105 | 0 | 7, 34, 1.6x |
| component.best_seeds | 338 | 62, 67, 80 | 13 | 20 | 2 | 6 | 13 | 46 | 897 | 79 | 5 | 331 | 10, 39, 1.5x |
| ... sealing and copying | 420 | 21, 26, 31 | 16 | 23 | 8 | 8 | 13 | 31 | 855 | 30 | 1342 | 581 | 6, 38, 1.2x |
| the answer's last copies | 451 | 1, 2, 2 | 1 | 22 | 8 | 10 | 14 | 46 | 69 | 2 | 69 | 52 | 4, 42, 0.4x |
| all | 0 | 428, 434, 453 | 13 | 19 | 1 | 6 | 13 | 48 | 4574 | 457 | 2129 | 2689 | 10, 43, 1.2x |

| measured on 200 machines | median | worst |
| --- | --- | --- |
| processors, less what was stolen while all were busy | 1.93 | 1.71 |
| a byte of memory that was never touched, ns of one thread | 2.44 | 5.44 |
| a byte written in order, ns of one thread | 0.142 | 0.351 |
| an update at a random address, ns of one thread | 26.4 | 66.4 |
| all to all on one thread, MB/s sent | 112 | 82.1 |
| all to all on two threads, MB/s sent | 106 | 60.6 |
| a byte in bulk, processor ns at both ends | 9.78 | 13.6 |
| a small packet, processor ms at both ends | 0.193 | 0.267 |
| a round through the grid with no data, ms | 24.9 | 25.6 |
| a round through the grid with 400 KB a machine, ms | 32.7 | 33.0 |
