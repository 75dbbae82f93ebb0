# Counting what a query costs

## The problem

`bytes_sent` counted only the rows that workers exchange. Copies, checkpoints, spills and parity were in no figure, and nor was processor time outside the workers' steps.
So a rule that checkpoints every stage after 20 seconds doubled lineage's traffic on large inputs, and nobody saw it: the tests' stages were all short. The data path is
about to be rewritten, so the counts must not depend on it.

## Where to count

| option | verdict |
| --- | --- |
| Each writer of rows counts for its stage, as `FrameWriter` does | Not built. It is how copies were missed in the first place, and every new writer can miss again. |
| Every frame, write and task carries the id of its stage | Not built. It would be exact for queries side by side, but changes all three seams and every caller. It cannot see TLS, the collector, the compiler or the kernel, and workers' steps were only 28.5 s of lineage's 54 s. |
| Each node reads the totals of its process, and charges each increase to what is running | **Chosen** (`UsageMeter`). It is exact for work that runs alone, which is what benchmarks do. Work side by side shares by the time spent on each, which is only an estimate. |

A stage's counts travel in the waves that already carry its usage, and the wave that collects the sealed parts is the last. A load's travel in the nodes' reports of their files. Neither adds a round trip.

## Against the operating system

Four nodes of one thread and 1,500 MB on four cores, with TLS and two copies. The system's figures are the sockets' byte counts from `ss`, `write_bytes` in `/proc/PID/io`, and user and system time, over the whole command.
These runs took the disk's figure from the kernel too, which the next section changed.

| ours / the system's | network, MB | disk, MB | processor, s |
| --- | --- | --- | --- |
| load a universe of 20 million rows | 186.7 / 187.4 | 1,172 / 1,185 | 20.2 / 21.4 |
| lineage | 842.7 / 849.5 | 575 / 740 | 54.1 / 59.8 |
| load a deep forest of 20 million | 366.1 / 367.0 | 1,546 / 1,558 | 16.0 / 16.5 |
| the same, clustered | 644.8 / 646.8 | 2,079 / 2,103 | 25.9 / 27.1 |
| shortest paths | 789.3 / 791.8 | 1,004 / 1,039 | 24.8 / 25.6 |
| again, with the index | 145.6 / 146.5 | 182 / 195 | 12.7 / 13.5 |
| components | 2,092 / 2,098 | 1,874 / 1,935 | 55.9 / 57.2 |
| lineage on 40 million in 512 MB, spilling | 1,702 / 1,712 | 3,142 / 3,315 | 242.1 / 247.8 |

`bytes_sent` was 30 to 71% of the real traffic. What is still missing from processor time is spent outside any stage: on the request, and on compiling and planning, here in cold JVMs.

## The kernel overstates the disk

Agreement hid an error: a load of 187 MB, kept twice, cannot write 1,172 MB. The threads' own counts, on a load of 42.5 MiB, showed where it came from.

| on one coordinator | passed to `write` | the kernel's `write_bytes` |
| --- | --- | --- |
| the disk threads | 23.3 MB | 23.9 MB |
| the log's writer, in about 200 appends | 2.1 MB | 202 MB |

That is a megabyte for each append, which is the size in which the log is preallocated. The page cache holds that megabyte as one piece, and charges all of it when any of it is dirtied.
A small program showed it: it wrote a megabyte, and then overwrote and synced 100 bytes at a time. Each was charged 1,048,576 bytes, and the device received 4,342. (A first try, which wrote untouched zeros, was charged 4,096, and seemed to refute this.)

So `disk_bytes` is what passes through `FileDisk`, without the log. But a spill is mapped, and only the kernel sees stores to it. While anything is spilled, the kernel's count is taken if it is the larger (`WrittenBytes`).

The deep forest's load now reports 696 MB where the kernel says 1,701, and components on it 1,838 MB against 1,971. Figures that were taken from `/proc/PID/io` are too high by about 3 MB for each block that is loaded.

## Side by side, and with a fault

| | processor, s | disk, MiB | network, MiB |
| --- | --- | --- | --- |
| components of 2 million edges, alone | 12.9 | 174 | 199 |
| beside components of 20 million | 12.8 | 656 | 432 |
| components of 20 million, alone | 80.5 | 1,753 | 1,996 |
| beside that query, and then a small load | 71.3 | 1,230 | 1,740 |
| with the leader killed after 8 s | 80.5 | 2,870 | 2,870 |

So the sums hold, but a small query can be charged several times its bytes, when the large one is copying its tables and keeps no worker busy. Measure on a quiet cluster.

## Work that comes after the last report

- A small answer is stored by the leader after the last wave, so a query could report no disk at all. The benchmark's test found that. Its parts are now added by their sizes.
- A load's third copy may be made after the acknowledgement, so cost could move there unseen. Nodes go on charging the load until no copy is missing, which takes one more entry in the log. `GET /loads/ID` has that figure.
  In the simulator the third copy raises a load's bytes on disk by exactly half.
- Still left out: what a lost node did after its last report, and the third copy of a saved answer.

## Hops

No fact knows how many messages lie behind it, and a column for that would cost more than it tells. So each worker keeps a logical clock, and frames carry it.

| hops reported | every batch adds one (Lamport's clock) | only a batch that an idle worker waited for |
| --- | --- | --- |
| a path of 500 edges on 4 workers | 501 | 381 |
| building the index of 20 million edges, which is one pass | 679 | 59 |
| shortest paths on a forest 900 deep | 8,753 | 1,345 |
| the first stage of components | 1,777 | 249 |

Lamport's clock counts how often busy workers heard from each other, which only measures the stage's length. The second was chosen: it counts the messages whose latency cost time, and a quarter of the path's edges stay
within a worker. It varies with the schedule, and leaves out waits for credit and for the leader's waves. It costs four bytes a frame.

## Failing the build

`CostPerRowTest` runs the main job in the simulator, on both kinds of data, and compares bytes for each row with a file. Drills would not do as they are: with vectors of four rows, headers and waves outweigh the rows.
It uses 300,000 rows, vectors of 512, and rows so slow that the large stages last one to five minutes, so `CheckpointPolicy` is used unchanged. Shortening generations instead was rejected without a trial, since they also set when firing pauses
and when rows are parked. The test takes its figures from the simulator's network and disks, and requires the nodes' own counts to agree.

Over three seeds the queries' figures differed by at most 1.1%. The loads' differed by 6%, because a block went to a random node, which may or may not keep a copy. Blocks now go to the nodes in turn.
Checkpoints are 58 of lineage's 121 bytes a row there, 27 of 68 for deep paths, and 93 of 212 for deep components.
The test fails at a rise of 4%, and also at a fall of 15%, so that a gain is recorded before it can be lost again. It has no figure for processor time, and nothing in it spills.
