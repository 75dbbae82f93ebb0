

**Overtaken.** [The next table](200-machines-with-less-work.md) is of a later build.

## The answer

**The main job takes 3.7 to 9.5 times the limit, where it took 10 to 19. No target of twice the limit is met.** Every answer was exact.

These are single runs on 200 virtual machines of 2 cores and 8 GB, with `--threads 2 --memory 6G` and TLS, on 30 billion rows from seed 6107. A machine was lost by stopping its process for good, so later steps had fewer machines.
The build was `aaf9f80f` with the product's changes of `7e6eeeb1`. It lacks the ring of recent firings (`2e682725`) and the later changes to moves (`827d3f2c`, `e1250229`).

| step | seconds | target | limit, s | times the limit | `4719ff91`: s, times its limit | epochs | computing, % | sending | on disk | upkeep | stolen | waiting | bytes sent a row |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading the deep forest | **217** (acknowledged at 160) | 180 | 59 | 3.7 | 1,065; 12 | 0 | 22 | 28 | 5 | 9 | 11 | 26 | 49 |
| shortest paths | **94** | 55 | 21 | 4.5 | 262; 10 | 1 | 29 | 27 | 1 | 7 | 7 | 29 | 11 |
| shortest paths, a machine lost | **86** | 70 | 21 | 4.1 | 240; 10 | 1 | 28 | 29 | 1 | 4 | 7 | 31 | 12 |
| components, a machine lost | **368** | 120 | 39 | 9.5 | 1,139; 19 | 8 | 21 | 29 | 3 | 4 | 9 | 35 | 62 |
| loading the universe, a machine lost | **145** (acknowledged at 130) | 100 | 28 | 5.1 | 582; 14, with none lost | 1 | 26 | 20 | 4 | 10 | 9 | 32 | 20 |
| lineage | **117** | 60 | 15 | 7.6 | 355; 14 | 0 | 23 | 22 | 1 | 8 | 7 | 39 | 9 |
| lineage, a machine lost | **127** | 60 | 15 | 8.3 | | 1 | 21 | 22 | 1 | 5 | 9 | 43 | 9 |

**These machines were faster than those of [the first table](where-the-time-goes-at-4719ff91.md),** so part of the gain in seconds is theirs. They sent 113 MB/s against 73, and lost 3% of their time against 12% while the limits were measured.
The limits are counted as on that page, at this day's rates. `4719ff91` was not run again, so compare the multiples of the limit. A second sending thread gained nothing (108 MB/s).
The first run of shortest paths also compiled the code and read the index from disk, which is probably why the run with a loss was faster.

## The first two loads starved the leader

Before `7e6eeeb1`, the forest's load did not end for its client. The leader also staged, served and copied its share of the rows, and had under 2% of its time idle. Its commits took up to 20 s, it evicted 91 nodes that were all alive, and it lost
its own term twice. There were about 160 epochs in five minutes. A second try began in the same way. On 64 machines none of this had shown.

- A coordinator of two threads is now spared from 100 nodes on. It owns one partition, backs none, relays nothing and is sent no load's tasks.
- A silent node is waited for while a load is sorted, as it is in a recursion. We had thought that an eviction stops no task and so costs little. But the first 30 evictions moved 659 partitions.
- Two reviews took a quarter of the leader's processor time at the worst: the gain of handovers, which built all replica counts at every step, and the list of wanted blocks. Both are now cheap.

With all three, the load had no epoch and no commit of over 2 s. We did not try each by itself.

## What stands in the way

| step | what stands in the way | the measurement |
| --- | --- | --- |
| both loads | Staging does not overlap the pass, and slows down as it goes. The leader is the least idle node in the forest's. | It takes 42 and 47 s, with 58% and 53% waiting. The forest's machines write 145 MB/s after 15 s, and 41 MB/s after 30. |
| the forest's load | The pass is bound by processors, and half of their time goes on sending. | 90% of the machines have finished it after 81 of its 117 s, with 8% waiting. |
| the same | Stand-in copies go home at the pace of two machines that lose half of their time. | 57 s, with 83% waiting. Three synced copies already exist at the acknowledgement. |
| shortest paths | A few slow machines set the pace, and a fact costs about 1.2 microseconds. | The five least idle are 8 to 12% idle, against 29% for the mean. Each machine sends 220,000 packets, where 120,000 are the aim and 820,000 were sent. |
| the same | A planned move costs about as much as it saves. | The one move stood the stages still for 7.3 s, to save 13% of some 45 s. In components, two moves took 2.1 and 1.9 s. The aim is 1 s. |
| components | The flood is relayed and checkpointed, and its frames are small. | 192 s, 4.5 GB and 636,000 packets from each machine. |
| the same | **Every node fetches and unites all contacts, and that starved the leader,** which owns one partition. It was replaced, although it was alive. | The stages stood still for 29 s, and for 22 s at a later epoch whose cause we did not find. The query reported 78 s lost for the first. |
| the same | The answer is written whole on three disks. | 70 s, with 7.2 GB written and 3 GB sent by each machine. |
| lineage's counts | The scan is bound by processors, and the pull follows it rather than overlapping. | 19 s and 26 s, where 30 s are the aim for both and 180 s were taken. |
| the rest of lineage | Six stages each wait for a scan's tail and then for a pull's. | 70 s, with 37 to 56% waiting in all but the recursion. |

## What a lost machine cost

| lost in | from outside | by the query's own report |
| --- | --- | --- |
| shortest paths | The eviction came after about 6 s, and the stages then stood still for 3.4 s. The run was no slower than the one without a loss. | 40 s |
| the flood | The same, with 4.8 s. There is no run without a loss. | 45 s |
| lineage's counts | That stage took 45 s, as it did without the loss. The whole query took 10 s longer. | 6 s |
| the universe's load | The machines were mostly idle for about 8 s. There is no run without a loss. | |

## What to do next

1. Let a spared coordinator own no partition, so that it fetches no broadcast table.
2. Find what slows staging down, and start pulling while blocks are still being made.
3. Then [the flood's bytes](../decisions/large-cells.md#what-is-left), and the misses of the cache in [each fact](../decisions/departures.md#what-is-left).

## Each phase

`bin/benchmark report` printed these. The last column is about the five machines that were least idle. They had 24 to 31% of their time stolen in the recursions, against 7 to 9% for the mean, and hardly more work.
Nearly all waiting in the queries was for work: 24 to 34% of the time by their profiles. Waiting for input was 8% of lineage, and recoveries were 9% of components.

**load-deep-forest: 216.7 s, loaded, 0 epochs. Acknowledged after 159.7 s.**

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generating | 0 | 40, 41, 42 | 25 | 5 | 1 | 6 | 4 | 58 | 1 | 3 | 2717 | 69 | 30, 26, 0.8x |
| until the acknowledgement | 42 | 72, 81, 117 | 20 | 40 | 8 | 10 | 14 | 8 | 6908 | 263 | 7072 | 2305 | 12, 26, 0.9x |
| the last copies | 160 | 33, 55, 57 | 0 | 8 | 2 | 2 | 4 | 83 | 431 | 16 | 438 | 567 | 36, 31, 4.5x |
| all | 0 | 113, 122, 217 | 22 | 28 | 5 | 9 | 11 | 26 | 7340 | 283 | 10226 | 2941 | 26, 27, 0.9x |

**deep-paths: 94.0 s, exact, 1 epochs.**

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distance | 0 | 78, 78, 83 | 30 | 28 | 0 | 7 | 7 | 28 | 1084 | 214 | 403 | 1014 | 8, 31, 1.0x |
| ... sealing and copying | 83 | 8, 9, 10 | 13 | 30 | 10 | 7 | 10 | 30 | 553 | 15 | 801 | 8 | 6, 29, 1.5x |
| all | 0 | 85, 86, 94 | 29 | 27 | 1 | 7 | 7 | 29 | 1639 | 229 | 1206 | 1136 | 9, 31, 1.1x |

**deep-paths.lost: 86.3 s, exact, 1 epochs.**

- At 25 s, node 77 was stopped for good.
- At 25 s: node 77 went silent (40 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| distance | 0 | 71, 71, 75 | 29 | 29 | 0 | 4 | 7 | 30 | 1196 | 202 | 514 | 397 | 12, 24, 1.1x |
| ... sealing and copying | 75 | 9, 9, 11 | 12 | 30 | 10 | 5 | 10 | 33 | 550 | 15 | 783 | 5 | 10, 24, 1.5x |
| all | 0 | 76, 78, 86 | 28 | 29 | 1 | 4 | 7 | 31 | 1751 | 218 | 1302 | 403 | 13, 17, 1.2x |

**deep-components.lost: 368.3 s, exact, 8 epochs.**

- At 60 s, node 133 was stopped for good.
- At 60 s: node 133 went silent (45 s lost).
- At 215 s: the leader, node 0, was replaced; node 0 went silent (78 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| component.cells, component.contacts | 0 | 176, 177, 192 | 24 | 35 | 0 | 4 | 9 | 28 | 4499 | 636 | 1304 | 1345 | 11, 25, 1.1x |
| ... sealing and copying | 192 | 12, 14, 14 | 11 | 27 | 7 | 6 | 10 | 39 | 653 | 18 | 1274 | 258 | 13, 23, 1.2x |
| component.best_seeds | 207 | 50, 51, 54 | 22 | 21 | 4 | 6 | 9 | 37 | 1036 | 83 | 820 | 577 | 15, 30, 1.1x |
| component | 261 | 38, 38, 38 | 2 | 11 | 3 | 3 | 6 | 75 | 57 | 23 | 137 | 390 | 42, 29, 3.5x |
| ... sealing and copying | 299 | 41, 49, 65 | 28 | 32 | 9 | 5 | 11 | 15 | 2713 | 77 | 6895 | 5252 | 12, 16, 1.3x |
| the answer's last copies | 364 | 1, 1, 5 | 0 | 36 | 9 | 7 | 10 | 38 | 335 | 10 | 341 | 463 | 12, 34, 8.4x |
| all | 0 | 331, 339, 368 | 21 | 29 | 3 | 4 | 9 | 35 | 9295 | 848 | 10772 | 8287 | 20, 21, 1.1x |

**load-realistic-universe.lost: 144.5 s, loaded, 1 epochs. Acknowledged after 129.9 s.**

- At 45 s, node 150 was stopped for good.

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generating | 0 | 43, 44, 47 | 26 | 5 | 2 | 9 | 5 | 53 | 1 | 4 | 938 | 58 | 30, 32, 0.7x |
| until the acknowledgement | 47 | 61, 69, 83 | 26 | 30 | 6 | 11 | 11 | 17 | 2992 | 145 | 3432 | 391 | 12, 30, 0.9x |
| the last copies | 130 | 1, 12, 15 | 0 | 8 | 2 | 3 | 5 | 82 | 51 | 3 | 50 | 190 | 35, 26, 5.6x |
| all | 0 | 107, 114, 144 | 26 | 20 | 4 | 10 | 9 | 32 | 3044 | 153 | 4422 | 639 | 24, 28, 0.9x |

**realistic-lineage: 116.6 s, exact, 0 epochs.**

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| error#2, counts over member, index of member | 1 | 13, 16, 19 | 62 | 5 | 0 | 8 | 4 | 22 | 6 | 3 | 809 | 17 | 7, 3, 1.5x |
| ... sealing and copying | 20 | 20, 22, 26 | 25 | 32 | 1 | 7 | 11 | 24 | 863 | 59 | 205 | 189 | 10, 25, 1.3x |
| groups of min in member_snapshots.missing, k | 46 | 4, 7, 7 | 24 | 7 | 1 | 8 | 4 | 56 | 15 | 2 | 65 | 46 | 22, 17, 1.6x |
| ... sealing and copying | 54 | 8, 8, 8 | 9 | 27 | 2 | 7 | 8 | 47 | 88 | 24 | 126 | 1 | 20, 36, 0.7x |
| min in member_snapshots.missing, ancestor, b | 62 | 10, 10, 10 | 17 | 32 | 1 | 16 | 7 | 27 | 101 | 33 | 56 | 30 | 9, 26, 1.1x |
| error#1, confirmed candidates for arrival, p | 73 | 6, 6, 6 | 19 | 22 | 1 | 8 | 6 | 45 | 45 | 12 | 55 | 58 | 17, 31, 1.1x |
| ... sealing and copying | 79 | 5, 5, 5 | 9 | 30 | 2 | 5 | 7 | 47 | 29 | 19 | 60 | 0 | 19, 37, 0.7x |
| remaining keys of arrival, first_matched | 85 | 3, 3, 3 | 13 | 24 | 1 | 10 | 8 | 44 | 12 | 8 | 12 | 0 | 18, 46, 0.8x |
| ... sealing and copying | 87 | 4, 4, 4 | 8 | 30 | 2 | 6 | 8 | 46 | 14 | 16 | 34 | 0 | 14, 37, 0.8x |
| arrival, error#4 | 92 | 4, 4, 4 | 17 | 21 | 1 | 8 | 8 | 46 | 36 | 7 | 55 | 10 | 19, 44, 0.8x |
| ... sealing and copying | 95 | 8, 10, 10 | 11 | 35 | 2 | 6 | 9 | 37 | 53 | 41 | 91 | 1 | 14, 37, 0.7x |
| origin | 105 | 6, 6, 6 | 20 | 22 | 1 | 6 | 8 | 42 | 34 | 12 | 41 | 13 | 18, 42, 0.7x |
| ... sealing and copying | 111 | 3, 3, 3 | 9 | 24 | 4 | 7 | 9 | 48 | 54 | 6 | 72 | 0 | 14, 38, 1.0x |
| all | 0 | 109, 110, 117 | 23 | 22 | 1 | 8 | 7 | 39 | 1372 | 250 | 1727 | 640 | 25, 26, 0.9x |

**realistic-lineage.lost: 126.8 s, exact, 1 epochs.**

- At 15 s, node 31 was stopped for good.
- At 15 s: node 31 went silent (6 s lost).

| phase | from, s | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each | thousand packets | MB written | MB read | five least idle: idle %, stolen %, computing |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| error#2, counts over member, index of member | 0 | 12, 14, 19 | 65 | 6 | 0 | 3 | 4 | 22 | 8 | 4 | 808 | 13 | 12, 15, 1.2x |
| ... sealing and copying | 19 | 18, 21, 26 | 26 | 31 | 1 | 6 | 12 | 24 | 862 | 57 | 196 | 187 | 16, 28, 1.1x |
| groups of min in member_snapshots.missing, k | 45 | 3, 7, 7 | 22 | 7 | 1 | 4 | 5 | 61 | 14 | 3 | 66 | 27 | 24, 32, 1.1x |
| ... sealing and copying | 53 | 8, 8, 8 | 11 | 31 | 2 | 6 | 9 | 42 | 87 | 26 | 125 | 0 | 14, 40, 0.6x |
| min in member_snapshots.missing, ancestor, b | 60 | 11, 11, 11 | 16 | 33 | 1 | 5 | 9 | 37 | 109 | 40 | 62 | 1 | 9, 48, 1.0x |
| error#1, confirmed candidates for arrival, p | 73 | 8, 8, 8 | 14 | 18 | 1 | 5 | 8 | 55 | 49 | 13 | 60 | 8 | 23, 44, 0.9x |
| ... sealing and copying | 81 | 6, 7, 7 | 8 | 28 | 3 | 6 | 10 | 46 | 38 | 20 | 76 | 182 | 13, 33, 0.8x |
| remaining keys of arrival, first_matched | 88 | 3, 3, 3 | 12 | 23 | 1 | 7 | 10 | 47 | 14 | 7 | 15 | 4 | 10, 28, 0.9x |
| ... sealing and copying | 90 | 5, 5, 5 | 8 | 30 | 2 | 6 | 11 | 44 | 18 | 18 | 39 | 1 | 14, 35, 0.8x |
| arrival, error#4 | 95 | 4, 4, 4 | 15 | 19 | 1 | 7 | 9 | 50 | 37 | 7 | 55 | 9 | 15, 48, 0.9x |
| ... sealing and copying | 100 | 10, 13, 13 | 9 | 29 | 2 | 5 | 10 | 45 | 57 | 43 | 105 | 1 | 15, 50, 0.8x |
| origin | 112 | 6, 7, 7 | 17 | 19 | 1 | 5 | 9 | 48 | 30 | 12 | 36 | 7 | 14, 54, 0.7x |
| ... sealing and copying | 119 | 4, 4, 4 | 7 | 20 | 3 | 5 | 9 | 55 | 60 | 6 | 79 | 0 | 15, 50, 0.9x |
| all | 0 | 117, 118, 127 | 21 | 22 | 1 | 5 | 9 | 43 | 1403 | 264 | 1761 | 473 | 25, 36, 0.7x |

| measured on 200 machines | median | worst |
| --- | --- | --- |
| processors, less what was stolen while all were busy | 1.94 | 1.45 |
| a byte of memory that was never touched, ns of one thread | 3.63 | 11.0 |
| a byte written in order, ns of one thread | 0.108 | 0.290 |
| an update at a random address, ns of one thread | 18.8 | 43.2 |
| all to all on one thread, MB/s sent | 113 | 92.1 |
| all to all on two threads, MB/s sent | 108 | 50.3 |
| a byte in bulk, processor ns at both ends | 7.56 | 10.5 |
| a small packet, processor ms at both ends | 0.182 | 0.271 |
| a round through the grid with no data, ms | 30.9 | 31.2 |
| a round through the grid with 400 KB a machine, ms | 37.7 | 38.1 |
