# The main job on 200 machines, with less work for each row

**Overtaken.** [The runs of release 0.3](release-0.3-on-machines.md) are newer.

## The question

Where does the main job's time go at full size, now that a row costs less, relays gather the flood, and coordinators hold no rows? Does a busy node also gain by resting its own links?
Stragglers, relays and a leader's load show only on about 200 machines.

## The answer

**The main job takes 2.7 to 7.5 times the limit, where it took 3.7 to 9.5. No step is within twice the limit.** Both loads meet their targets in seconds, and no query does. Every answer was exact.

These are single runs on 200 virtual machines of 2 cores and 8 GB, with `--threads 2 --memory 6G` and TLS, on 30 billion rows from seed 6107. A machine was lost by stopping its process for good, so later steps had fewer machines.
The build was `906667d6`. Each query with a loss was the first run of its program on those nodes. The measurement of the limits failed before the series, when three machines did not answer in time, so it was made after the series.

| step | seconds | target | limit, s | times the limit | [before](200-machines-with-tasks.md): s, times | `4719ff91`: s, times | computing, % | sending | on disk | upkeep | stolen | waiting | bytes sent a row |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading the deep forest | **150** | 180 | 55 | 2.7 | 217; 3.7 | 1,065; 12 | 24 | 32 | 8 | 10 | 11 | 16 | 47 |
| shortest paths, a machine lost | **88** | 70 | 21 | 4.3 | 86, with warm code; 4.1 | 240; 10 | 26 | 27 | 1 | 9 | 6 | 31 | 11 |
| shortest paths, warm, none lost | **67** | 55 | 21 | 3.2 | 94, with cold code; 4.5 | 262; 10 | 29 | 31 | 1 | 4 | 7 | 28 | 10 |
| components, a machine lost | **263** | 120 | 35 | 7.5 | 368; 9.5 | 1,139; 19 | 23 | 27 | 3 | 5 | 8 | 35 | 62 |
| loading the universe, a machine lost | **98** | 100 | 26 | 3.8 | 145; 5.1 | 582; 14 | 35 | 26 | 6 | 9 | 9 | 16 | 19 |
| lineage, a machine lost | **69** | 60 | 16 | 4.2 | 127; 8.3 | | 28 | 13 | 1 | 9 | 6 | 43 | 4 |
| lineage, warm, none lost | **60** | 60 | 17 | 3.7 | 117, with cold code; 7.6 | 355; 14 | 32 | 14 | 1 | 6 | 6 | 41 | 4 |

The leader was never replaced, no commit took over 2 s, and no live node was evicted. In the warm run of shortest paths, busy nodes also rested their own links for every other 6 s. That gained nothing: 146 million joins a second, against 158.

## A worse run

Forty minutes earlier, other machines ran `fdbf7e5e` with the relays' changes. Moves by backlog were off, and the pace of packets [changed every 6 s](../decisions/gathering-at-relays.md#the-receivers-pace). Three machines were named sick, at 4 to 25% of the others' speed, and the run above had none such.
We cannot say how much of the difference is the machines', and how much the later changes'. So expect the figures above to vary by half.

| step | seconds | limit, s | waiting, % |
| --- | --- | --- | --- |
| loading the deep forest | 170 | 65 | 13 |
| shortest paths, cold and then warm, none lost | 113, 99 | 21 | 34 |
| components, a machine lost | 398 | 43 | 41 |
| loading the universe, a machine lost | 159 | 31 | 21 |
| lineage, cold with none lost, and then warm with one | 112, 101 | 15 | 43, 45 |

## What stands in the way

| step | what stands in the way | the measurement |
| --- | --- | --- |
| both loads | The pass is bound by processors, and most of their work is sending. Then comes the tail of the slowest makers. | The forest's pass has 13% waiting until 90% of the machines finish, at 97 s. The last needs 32 s more, and in the universe 20 s more. |
| shortest paths | Each of 900 layers takes 60 ms, most of it on the slowest machines. | The five least idle lose 26 to 30% of their time, and are 10 to 12% idle, against about 30% for the mean. Each machine sends 154,000 packets, where 120,000 are the aim. |
| the same | Cold code, a planned move and the loss make the first run 21 s longer than the warm one. The seal takes 10 to 14 s. | The move stood the stage still for 3.0 s. The loss took 6 s to name, and 4.1 s to recover from. |
| components | The flood sends each offer twice and each cell to two replicas, and slow machines set its pace. | 147 s, with 4.4 GB and 262,000 packets from each machine, and 35% waiting. One early move took 3 partitions from one machine. Three later ones were prepared, and the log shows none of them made. |
| the same | Every machine fetches and unites all contacts, and a slow owner scans its own six parts. | 46 s, of which the last 20 are mostly waiting. |
| the same | The answer is written on three disks. Only [an answer beside the index](../decisions/answers-by-label.md) would avoid that. | 52 s, with 3.1 GB sent and 4.7 GB written by each machine. In all, an edge costs 62 bytes, where 40 are the aim. |
| lineage | The counts are bound by processors. Each of the later passes waits for its slowest machine. | The counts take 33 s, or 28 s warm. The rest takes 35 s, with 34 to 64% waiting. |

## What a lost machine cost

| lost in | from outside | by the query's own report |
| --- | --- | --- |
| shortest paths | About 10 s in which little was done. | 19 s |
| the flood | About 13 s: 6 to name the loss, and 7.3 to recover. | 49 s |
| lineage's counts | They took 5 s longer than in the warm run. | 6 s |

## In turns with `4719ff91`

On one quiet machine, three nodes of one thread with TLS took 180 million rows from seed 8311, with no loss. The builds took turns three times, and the new one was `d2bee90e`. Every run ended well.
The host took processors away during the old build's first run. Only components had a stage of about 30 s.

| seconds | `4719ff91` | `d2bee90e` |
| --- | --- | --- |
| realistic lineage | 22.9, 15.5, 15.2 | 14.5, 15.5, 15.2 |
| shortest paths | 13.0, 10.8, 11.2 | 9.0, 9.8, 11.4 |
| components | 31.4, 28.6, 30.5 | 24.1, 24.7, 26.0 |
| loading the universe | 38.0, 20.3, 19.9 | 18.7, 18.3, 18.3 |
| loading the forest, twice in each run | 14.1 to 34.1 | 19.3 to 24.4 |

So on a few calm nodes only components, by a fifth, and the universe's load, by a tenth, gain more than the old build's range. The large gains are those of many uneven machines.

## What to do next

1. Let any holder unite, scan and make a slow owner's parts of components, as tasks.
2. Move a slow machine's partitions before a stage begins, from what the load has shown. In each of three sittings, the same two or three machines were the slowest for eight minutes or more.
3. Make a planned move stall for 1 s, and not 3.

## Each phase

`bin/benchmark report` printed these. The last column is about the five machines that were least idle.

**load-deep-forest: 150.0 s, loaded, 0 epochs. Acknowledged after 149.9 s.**

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generating | 0 | 20, 21, 21 | 50 | 5 | 1 | 10 | 3 | 30 | 6 | 2 | 2616 | 1 | 15, 31, 0.7x |
| until the acknowledgement | 21 | 82, 97, 129 | 19 | 38 | 9 | 9 | 12 | 13 | 6998 | 270 | 7202 | 1281 | 10, 25, 1.0x |
| all | 0 | 100, 117, 150 | 24 | 32 | 8 | 10 | 11 | 16 | 7004 | 272 | 9818 | 1282 | 12, 23, 1.0x |

**deep-paths.lost: 87.8 s, exact, 2 epochs.**

- At 30 s, node 77 was stopped for good.
- At 30 s: node 77 went silent (19 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distance | 0 | 70, 70, 73 | 27 | 27 | 0 | 8 | 5 | 32 | 1090 | 157 | 385 | 578 | 12, 26, 1.0x |
| ... sealing and copying | 73 | 11, 12, 14 | 11 | 25 | 9 | 9 | 8 | 38 | 574 | 17 | 822 | 146 | 17, 26, 1.2x |
| all | 0 | 76, 78, 88 | 26 | 27 | 1 | 9 | 6 | 31 | 1671 | 174 | 1213 | 740 | 15, 25, 1.0x |

**deep-components.lost: 262.6 s, exact, 4 epochs.**

- At 60 s, node 133 was stopped for good.
- At 60 s: node 133 went silent (49 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| component.cells, component.contacts | 0 | 134, 135, 147 | 26 | 28 | 0 | 5 | 7 | 35 | 4393 | 262 | 1054 | 463 | 15, 21, 1.2x |
| ... sealing and copying | 147 | 14, 15, 17 | 11 | 24 | 8 | 5 | 8 | 44 | 681 | 19 | 1322 | 434 | 16, 28, 1.3x |
| component.best_seeds | 164 | 37, 39, 46 | 25 | 25 | 2 | 5 | 8 | 36 | 983 | 73 | 4 | 51 | 13, 26, 1.3x |
| ... sealing and copying | 211 | 35, 43, 50 | 24 | 34 | 11 | 5 | 12 | 14 | 3092 | 87 | 4744 | 1508 | 4, 19, 1.3x |
| all | 0 | 237, 246, 263 | 23 | 27 | 3 | 5 | 8 | 35 | 9338 | 449 | 7287 | 2568 | 17, 16, 1.2x |

**deep-paths.turns: 67.2 s, exact, 1 epochs.**

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distance | 0 | 53, 53, 55 | 30 | 31 | 0 | 4 | 6 | 29 | 987 | 139 | 320 | 137 | 10, 30, 1.0x |
| ... sealing and copying | 55 | 7, 8, 10 | 16 | 35 | 11 | 6 | 11 | 22 | 559 | 15 | 823 | 147 | 11, 25, 1.2x |
| the answer's last copies | 65 | 1, 1, 2 | 0 | 10 | 2 | 3 | 4 | 80 | 12 | 0 | 12 | 9 | 14, 42, 10.9x |
| all | 0 | 58, 59, 67 | 29 | 31 | 1 | 4 | 7 | 28 | 1558 | 154 | 1156 | 298 | 13, 27, 1.1x |

**load-realistic-universe.lost: 97.9 s, loaded, 1 epochs. Acknowledged after 97.9 s.**

- At 40 s, node 150 was stopped for good.

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generating | 0 | 19, 19, 19 | 57 | 5 | 3 | 12 | 4 | 19 | 1 | 2 | 826 | 1 | 9, 33, 0.7x |
| until the acknowledgement | 19 | 51, 59, 79 | 27 | 32 | 7 | 8 | 10 | 16 | 2948 | 135 | 3383 | 410 | 17, 25, 1.0x |
| all | 0 | 69, 77, 98 | 35 | 26 | 6 | 9 | 9 | 16 | 2950 | 137 | 4210 | 411 | 16, 28, 0.8x |

**realistic-lineage.lost: 68.9 s, exact, 1 epochs.**

- At 15 s, node 31 was stopped for good.
- At 15 s: node 31 went silent (6 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| error#2, counts over member, index of member | 1 | 15, 17, 21 | 54 | 5 | 1 | 8 | 3 | 29 | 12 | 3 | 304 | 347 | 9, 3, 1.6x |
| ... sealing and copying | 22 | 10, 11, 12 | 32 | 25 | 1 | 9 | 11 | 21 | 361 | 23 | 157 | 1 | 7, 15, 1.3x |
| groups of min in member_snapshots.missing, a | 34 | 9, 9, 9 | 26 | 20 | 1 | 12 | 7 | 34 | 88 | 13 | 73 | 11 | 8, 31, 1.1x |
| min in member_snapshots.missing, confirmed c | 44 | 5, 5, 5 | 16 | 10 | 1 | 10 | 4 | 60 | 24 | 3 | 31 | 161 | 24, 32, 1.3x |
| ... sealing and copying | 49 | 2, 2, 2 | 8 | 12 | 3 | 8 | 5 | 64 | 18 | 2 | 48 | 0 | 18, 41, 1.5x |
| error#1, arrival, first_matched | 51 | 3, 3, 3 | 18 | 13 | 1 | 11 | 5 | 52 | 32 | 3 | 47 | 8 | 16, 24, 1.5x |
| ... sealing and copying | 54 | 6, 6, 6 | 7 | 16 | 4 | 6 | 5 | 62 | 54 | 8 | 98 | 0 | 18, 40, 1.2x |
| origin, error#4 | 61 | 5, 5, 5 | 13 | 11 | 1 | 7 | 5 | 63 | 26 | 3 | 32 | 2 | 17, 46, 1.0x |
| all | 0 | 62, 65, 69 | 28 | 13 | 1 | 9 | 6 | 43 | 673 | 62 | 879 | 662 | 31, 17, 1.0x |

**realistic-lineage.again: 60.3 s, exact, 0 epochs.**

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| error#2, counts over member, index of member | 0 | 11, 13, 16 | 68 | 4 | 0 | 4 | 3 | 20 | 19 | 2 | 304 | 200 | 10, 6, 1.3x |
| ... sealing and copying | 16 | 9, 10, 12 | 35 | 25 | 1 | 8 | 12 | 19 | 352 | 21 | 154 | 0 | 12, 16, 1.3x |
| groups of min in member_snapshots.missing, a | 28 | 8, 8, 8 | 27 | 21 | 1 | 6 | 7 | 38 | 84 | 13 | 68 | 0 | 14, 26, 1.2x |
| min in member_snapshots.missing, confirmed c | 37 | 3, 3, 3 | 19 | 12 | 1 | 6 | 5 | 57 | 24 | 3 | 31 | 2 | 21, 26, 1.5x |
| ... sealing and copying | 40 | 2, 2, 2 | 8 | 12 | 3 | 6 | 5 | 66 | 16 | 1 | 45 | 0 | 18, 45, 1.2x |
| error#1, arrival, first_matched | 43 | 3, 3, 3 | 16 | 12 | 1 | 7 | 5 | 60 | 29 | 3 | 43 | 2 | 20, 41, 1.0x |
| ... sealing and copying | 46 | 6, 6, 6 | 8 | 17 | 4 | 6 | 5 | 61 | 56 | 9 | 105 | 0 | 17, 45, 1.1x |
| origin, error#4 | 52 | 4, 4, 4 | 15 | 12 | 2 | 6 | 6 | 60 | 27 | 3 | 33 | 181 | 22, 35, 1.5x |
| ... sealing and copying | 56 | 2, 2, 2 | 5 | 17 | 4 | 6 | 7 | 61 | 46 | 2 | 67 | 4 | 13, 45, 1.7x |
| all | 0 | 53, 55, 60 | 32 | 14 | 1 | 6 | 6 | 41 | 667 | 61 | 876 | 389 | 25, 19, 1.1x |

| measured on 200 machines | median | worst |
| --- | --- | --- |
| processors, less what was stolen while all were busy | 1.92 | 1.39 |
| a byte of memory that was never touched, ns of one thread | 1.66 | 6.07 |
| a byte written in order, ns of one thread | 0.108 | 0.352 |
| an update at a random address, ns of one thread | 19.1 | 36.3 |
| all to all on one thread, MB/s sent | 111 | 95.0 |
| all to all on two threads, MB/s sent | 124 | 92.8 |
| a byte in bulk, processor ns at both ends | 7.39 | 10.2 |
| a small packet, processor ms at both ends | 0.225 | 0.302 |
| a round through the grid with no data, ms | 50.6 | 51.4 |
| a round through the grid with 400 KB a machine, ms | 51.7 | 52.2 |
