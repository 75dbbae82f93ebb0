# Where the time goes on 200 machines, at `4719ff91`

**Overtaken in part.** Its limits still apply, but [the next table](200-machines-with-tasks.md) is of a later design.

**The main job took 10 to 19 times the hardware's limit, and the machines mostly waited.** Evaluation has no global rounds, but trouble on any one machine
stopped all 200, and some machine was always in trouble. Every answer was exact.

All figures and causes on this page come from **an independent review of `4719ff91`**. We have not repeated its runs. Each figure is from a single run.

The machines were virtual, with 2 cores and 8 GB. Nodes ran with `--threads 2 --memory 6G` and TLS, on 30 billion rows from seed 6107. A machine was lost by stopping its process for good.
[Release 0.2.0](release-0.2-on-machines.md) ran on other machines, so its times do not compare with these.

| step | seconds | limit, s | times the limit | computing, % | sending | on disk | upkeep | stolen | waiting | bytes sent a row |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| loading the deep forest | **1,065** | 91 | 12 | 7 | 19 | 2 | 4 | 11 | 57 | 96 |
| shortest paths, a machine lost at 40 s | **240** | 25 | 10 | 22 | 34 | 0 | 2 | 10 | 32 | 13 |
| components, a machine lost at 120 s | **1,139** | 60 | 19 | 12 | 26 | 1 | 2 | 12 | 45 | 122 |
| loading the realistic universe | **582** | 43 | 14 | 10 | 22 | 2 | 3 | 13 | 50 | 53 |
| lineage, no machine lost | **355** | 25 | 14 | 16 | 22 | 1 | 3 | 12 | 46 | 23 |

The shares come from the kernel's counters, read once a second on every machine, until 90% of the machines had finished.

- *Computing* is the workers, including their spinning, and the threads that sort and seal.
- *Sending* is the network threads and everything outside the node, which is mostly the tunnels between the machines.
- *Upkeep* is the JVM and the control threads. *Stolen* time went to the hosts' other tenants. *Waiting* is idle time.

## The limit

A limit is the larger of two times: the processor time that the work needs on 1.76 unstolen cores, and the bytes that a machine must send at 73 MB/s. A machine holds 150 million rows.

| step | what one machine cannot avoid | limit, s |
| --- | --- | --- |
| the forest's load | Sending three copies of 2.2 GB. Generating and sorting need about 60 s of the processors. | 91 |
| the universe's load | Sending three copies of 1.05 GB. | 43 |
| shortest paths | 31 processor seconds, which a bare C program needed for the same 900 layers, and then two copies of 0.27 GB. | 25 |
| components | One offer of 10.5 bytes for each edge, and two copies of an answer of 1.35 GB. | 60 |
| lineage | One scan, 0.4 partial counts of 12 bytes for each row, 0.3 GB in later stages, and 100 hops. This is a rough count. | 25 |

The 73 MB/s is what **one thread** sent, all to all. Single machines reached 200 MB/s, so the true limits may be a third lower. The machines' other costs, over plain TCP and for both ends together:

| | |
| --- | --- |
| a byte in bulk | 9 ns |
| a small packet | 0.2 to 0.26 ms, which is as much as 25 KB in bulk |
| a prefetched update at a random address | 14 ns |
| a byte of memory that was never touched | 2.5 ns |
| a lockstep round through the grid of relays | 78 ms when empty, and 117 ms with one layer of shortest paths |
| 900 such layers | 105 s in rounds, and 42 s without rounds, checkpoints, credit or an answer |

At any moment about twelve machines got under half of the processor time that they asked for, and the slowest got a quarter. Slowness does not last: the correlation of a machine's speed with its
later speed was 0.75 after 10 s, 0.43 after 30 s and 0.27 after five minutes. Sharing work by past speed gained the bare program nothing.

## The phases

A machine has *finished* a phase once its workers and sealing threads have used 97% of the processor time that they use in that phase. In an exchange everybody waits for the slowest, so all finish together,
and the loss appears as waiting and not as a tail. Megabytes are the mean machine's. The last column is the share stolen from the five least idle machines.

| phase | half, 90%, last, s | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent | MB written | stolen from the busiest, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **Loading the deep forest: 1,065 s** | | | | | | | | | | |
| generating and staging | 76, 77, 79 | 21 | 5 | 1 | 4 | 7 | 62 | 10 | 2,324 | 24 |
| scattering | 742, 755, 796 | 5 | 19 | 2 | 3 | 11 | 58 | 9,034 | 6,606 | 39 |
| sealing and copying | 143, 156, 190 | 8 | 20 | 5 | 4 | 11 | 51 | 4,930 | 6,916 | 33 |
| **Shortest paths, with no machine lost: 262 s** | | | | | | | | | | |
| the recursion | 219, 220, 226 | 22 | 33 | 0 | 3 | 11 | 30 | 1,566 | 488 | 41 |
| its seal | 15, 16, 18 | 8 | 14 | 3 | 2 | 8 | 65 | 299 | 517 | 38 |
| the answer's last copies | 1, 12, 17 | 0 | 16 | 4 | 3 | 7 | 69 | 307 | 314 | 35 |
| **Shortest paths, with a machine lost at 40 s: 240 s** | | | | | | | | | | |
| the recursion | 202, 202, 209 | 22 | 34 | 0 | 2 | 10 | 31 | 1,403 | 415 | 45 |
| its seal | 17, 18, 20 | 7 | 14 | 2 | 2 | 10 | 64 | 276 | 501 | 43 |
| the answer's last copies | 1, 8, 10 | 0 | 21 | 5 | 3 | 11 | 60 | 271 | 260 | 50 |
| **Components, with a machine lost at 120 s: 1,139 s** | | | | | | | | | | |
| the flood | 519, 520, 536 | 15 | 28 | 0 | 2 | 13 | 41 | 6,548 | 2,003 | 39 |
| its seal | 47, 49, 55 | 6 | 15 | 3 | 2 | 12 | 61 | 938 | 1,718 | 41 |
| grouping by cell | 239, 254, 270 | 9 | 30 | 2 | 2 | 14 | 43 | 5,132 | 3,868 | 42 |
| its seal | 49, 54, 64 | 15 | 18 | 5 | 3 | 10 | 49 | 1,413 | 2,761 | 37 |
| the flood of the cells | 43, 44, 45 | 19 | 38 | 1 | 4 | 15 | 24 | 476 | 141 | 49 |
| its seal | 17, 17, 17 | 2 | 10 | 1 | 2 | 7 | 77 | 113 | 154 | 36 |
| reducing the cells again | 26, 26, 28 | 9 | 21 | 1 | 4 | 13 | 51 | 381 | 68 | 49 |
| its seal | 3, 3, 3 | 3 | 11 | 2 | 2 | 7 | 73 | 30 | 40 | 37 |
| the last labels | 4, 4, 4 | 6 | 26 | 1 | 3 | 10 | 54 | 90 | 70 | 47 |
| writing and sealing the answer | 55, 60, 66 | 5 | 18 | 5 | 3 | 11 | 57 | 1,556 | 2,818 | 39 |
| the answer's last copies | 23, 38, 43 | 0 | 22 | 6 | 3 | 12 | 57 | 1,352 | 1,328 | 51 |
| **Loading the realistic universe: 582 s** | | | | | | | | | | |
| generating and staging | 80, 81, 84 | 13 | 7 | 2 | 4 | 10 | 65 | 156 | 500 | 36 |
| scattering | 324, 350, 410 | 9 | 27 | 2 | 3 | 14 | 45 | 5,570 | 3,904 | 47 |
| sealing and copying | 47, 56, 87 | 19 | 23 | 8 | 4 | 11 | 34 | 2,185 | 3,195 | 41 |
| **Lineage, with no machine lost: 355 s** | | | | | | | | | | |
| counting members | 106, 116, 152 | 22 | 30 | 1 | 3 | 14 | 30 | 2,250 | 1,799 | 31 |
| its seal | 15, 20, 28 | 25 | 9 | 1 | 3 | 10 | 52 | 134 | 177 | 33 |
| grouping the counts | 28, 28, 28 | 20 | 14 | 1 | 4 | 9 | 53 | 215 | 155 | 40 |
| its seal | 24, 24, 24 | 2 | 10 | 1 | 2 | 13 | 73 | 117 | 86 | 41 |
| `ancestor` | 13, 13, 13 | 19 | 37 | 1 | 6 | 14 | 23 | 126 | 45 | 52 |
| candidates for `arrival` | 13, 13, 14 | 17 | 27 | 1 | 5 | 11 | 39 | 123 | 39 | 46 |
| remaining keys of `arrival` | 4, 4, 4 | 9 | 15 | 1 | 5 | 9 | 61 | 28 | 6 | 49 |
| `arrival` | 17, 17, 17 | 14 | 30 | 1 | 4 | 14 | 37 | 292 | 98 | 36 |
| `origin` | 21, 21, 21 | 15 | 29 | 1 | 2 | 13 | 39 | 198 | 84 | 41 |
| the answer's last copies | 34, 40, 41 | 0 | 8 | 1 | 1 | 7 | 83 | 150 | 47 | 34 |

## Why the last ones were last

They were slower machines, and had no more work. In nearly every long phase the five least idle machines lost 30 to 50% of their time to other tenants, where the mean machine lost 11%.
The cluster's reactions to those machines cost more than the slowness itself.

The review *saw* the events below in its samples, and *read* their mechanisms in the code. It profiled one machine, and tested no remedy.

| what the machines waited for | what was seen | the mechanism |
| --- | --- | --- |
| **Needless epochs** | The forest's load lost no machine, yet had 49 epochs: 6 evictions of nodes that were back within 3 s, 14 sick nodes, 4 broken links, and moves. The median worker idled for 459 s of the scatter's 795. | A silence of 1.5 s evicts a node, and its return does not undo that. Each epoch stops the whole stage until every new owner has all of its input. |
| **Speed tests** | Bystanders sent bursts of exactly 8 MiB. One awaited machine sent 6.6 GB, of which 3.1 reached the nodes that needed it. | A backlog makes a machine's peers suspects, and `FailSlowDetector` tests up to 25 of them against that same machine. That the surplus was test filler is a strong guess. |
| **Checkpoints to further backups** | Firing paused from second 685 to 875 of the load, while three machines that were well again took in 12 GB. | `CheckpointSender.lags` pauses for any backup, even one that was dropped meanwhile. |
| **An interrupted seal** | One silence during the load's seal cost 94 s, and 79 GB were sent again. | After a recovery, every finished part is checksummed and offered again. |
| **The leader** | While blocks were staged, the leader's machine was 9% idle, and the disks were 1% busy. | Each of 28,600 blocks asks the leader twice, and each reply awaits a quorum. The client was not sampled, so this cause is a guess. |
| **One slow machine** | In shortest paths, a machine that lost 46% of its time typically held 99.8% of the pending facts. Each machine sent 800,000 packets of 1.7 KB, where 25,000 would do. | A node is sick only at a quarter of its speed, and shares follow speed only between stages. An idle worker flushes within 2 ms, however far behind its receiver is. |
| **Copies** | Most machines copied a seal for 4 s, and then waited 15 s for the slowest. The third copy repeated that. Lineage waited 41 s for the last copies of its answer. | Cold replicas fetch an answer only after its commit. |
| **Broken links** | Every break had a starved end, and no queue overflowed. An epoch stalled the flood for about 10 s. | A break on any lane begins an epoch, although only lost facts need one. Probes keep dialling connections that close after 2 idle seconds. |

Components also does too much: it moves every vertex in the flood (591 s), in the grouping by cell (334 s) and in the answer (110 s). The graph of cells took 104 s.

**Promise 4 is at risk.** Components reported 19 recoveries for one lost machine. By the engine's own estimate, six of them cost 63 to 170 s, and one silence cost shortest paths 76 s. These estimates overlap, and were not measured from outside.

## The same on one machine

The review pinned 20 nodes to a core each, slowed one or two at a time, and stopped one for 2 to 4 s about every 15 s. That removed 7% of the processor time, and changed no answer.

| step | calm, s | noisy, s | ratio | epochs |
| --- | --- | --- | --- | --- |
| loading the universe | 39 | 165 | 4.2 | 50 |
| lineage | 55 | 165 | 3.0 | 43 |
| loading the forest | 24 | 62 | 2.6 | 12 |
| shortest paths | 31 | 81 | 2.6 | 22 |
| components | 62 | 187 | 3.0 | 47 |

## The answers

With seed 6107 and `--rows 30000M`, the generators give:

| workload | rows | digest |
| --- | --- | --- |
| `deep-paths` | 7,503,425,731 | `ccc9178437a4fc8a` |
| `deep-components` | 30,013,558,920 | `a299841df4d3370d` |
| `realistic-lineage`: `ancestor` | 334,379,930 | `1a2cc14b3ecc943b` |
| `realistic-lineage`: `origin` | 302,171,378 | `e9591d62287d09c7` |
