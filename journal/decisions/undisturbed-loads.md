# A load that meets no fault

**Overtaken.** Loads [took checkpoints again](../bugs/long-load-without-checkpoints.md), and then [became tasks](loads-as-tasks.md), which need none. The undoing kept only the last three changes under "What was built".

**Outcome at the time.** A load that is long enough to have been checkpointed now sends and writes 11 to 29% less in simulation. A shorter one gains a few per cent of processor time and no time on eight nodes, where one case got slower, and a tenth among 56.
So the aim of a load as fast as the old plain one is still missed, and so are both targets for Parquet. The price is that a long load's first fault costs more than it did.
[On separate machines](../runs/release-0.2-on-machines.md#200-machines), no gain could be told from the differences between sittings.

## The problem
At `684b5c23`, 1.2 billion rows on 8 machines of 2 cores took 72 to 105 s for the universe, and 99 to 150 s for the forest. On 200 machines, a row of the universe cost 1,320 ns, 43 bytes sent and 59 written, against 440 ns, 28 and 36 on eight.

## Where the time goes
One load of the universe on eight machines, from each machine's `vmstat` and one node's flight recording.

| | seconds | what bounds it |
| --- | --- | --- |
| making and staging the blocks | 7 | The generator. For the forest it is 20 s. It stays as it is, so that figures compare |
| the scatter | 34 | The slowest machine. The others are a fifth idle |
| sealing and two copies | about 30 | Every processor, and for the last third the slowest two machines |

Of that node's 68 processor seconds in the scatter, about 20 were our code, 17 the machines' tunnels, 13 idle, 7 stolen and 13 the kernel under our threads.
Most of the last were faults on the sort buffers' fresh pages, at about 3 ns a byte. So [the roofline](faster-loads.md#the-roofline) had left out 55 ns a row, and the forest's is 74 s, against 99 measured.

Three things grow on 200 machines. We found them by reading and arithmetic, since that run left no profile.

- The stage lasts long enough to checkpoint. Owner and backup then both write runs and merge them, which would explain the 23 further bytes written.
- A partition has 25 million rows, and a sort buffer was flushed at 22 million whatever memory was free.
- A worker flushed at each wave, each 16 steps, and whenever it waited for credit. A frame to one of 200 nodes then has 11 KB at most, and under 8 KiB it is sent twice, through a relay.

A fourth is beyond repair by tuning: a halo's rows no longer form runs once they are spread over hundreds of partitions, so a row of the scatter takes up to 17 bytes and not 12.

## What was built
A load of 100,000 rows or more is *undisturbed* until an epoch ends or a partition is about to move (`StageOrder.undisturbedLoad`). After that it checkpoints and paces its waves like any stage.

| change | its gain by itself |
| --- | --- |
| An undisturbed load takes no checkpoints | In `CostPerRowTest`, the universe's load sends 30 bytes a row for 41, and writes 40 for 50. The forest's sends 49 for 66, and writes 69 for 85. On real processes, 13% of the processor time (below) |
| Its sort buffers may be eight times as large | No run and no merge for partitions of 22 to 180 million rows that fit in memory. Not timed |
| Between waves it sends only full frames, of up to 192 KiB, and its waves are up to 300 ms apart | 8% fewer packets among 8 nodes, and 15% among 56. Bytes fell by 2% among 56 |
| A sender orders its buffer a column at a time | 2.6 ns a row for 2.8 with 112 partitions, 3.8 for 5.0 with 1,200, and 25 for 36 with 25 columns |
| Runs of equal values are found 64 at a time | Writing and reading take 3.7 ns a value for 6.0 in runs of two, and 2.4 for 4.6 in runs of eight |
| A Parquet page without nulls decodes no levels | About 2% of a wide load's samples. Not timed |

Processor seconds for the second and third loads of 80 million rows of the universe, on three nodes that shared five cores of a very busy machine. The settings took turns twice.

| checkpoints forced from the start | none | and full frames, with slack waves | and a heap of at least 512 MB |
| --- | --- | --- | --- |
| 56, 57, 52, 49 | 52, 43, 47, 37 | 43, 42, 27, 28 | 44, 37, 40, 31 |

All changes together, with [a larger heap](#a-larger-heap) that was then left out, on a quiet machine of 32 cores with TLS, three runs of each in turns. Times are until the command returns. None of these loads is long enough to have checkpointed on eight nodes.

| | `0a4c7779`: seconds | processor seconds | new: seconds | processor seconds |
| --- | --- | --- | --- | --- |
| universe, 100 million rows, 8 fresh nodes | 8.9, 6.5, 5.8 | 193, 132, 118 | 6.3, 6.3, 5.7 | 126, 124, 116 |
| then 300 million | 9.3, 8.8, 8.7 | 203, 167, 152 | 8.5, 8.6, 8.7 | 164, 161, 152 |
| then the forest, 200 million | 8.3, 9.4, 9.8 | 159, 152, 149 | **11.3, 11.2, 10.6** | 153, 149, 135 |
| universe, 300 million rows, 56 fresh nodes | 30.2, 29.2, 27.1 | 890, 788, 725 | 25.7, 26.5, 26.6 | 716, 664, 651 |

**The forest was slower in all three pairs, and we did not find out why.** The processors were half idle, and the eight nodes wrote over 1 GB/s to one disk.
That run was not repeated without the larger heap. On four nodes that shared five busy cores, a second load of 50 million forest rows took 9.0, 12.4 and 12.9 s without it, against 14.2, 13.8 and 13.8 at `684b5c23`.
A first load took 16.0, 18.0 and 18.1 s, against 16.8, 17.5 and 18.3.

## A larger heap
On the machines the heap had shrunk to about 130 MB, and the scatter ran 90 young collections and 30 marking cycles in 24 s. `dda10310`, on the branch `kept-heap`, keeps a third of the heap.
It showed no gain on three nodes. Fewer collections also unmap deleted files later, which makes it a suspect for the forest. So it was left out, although Parquet gains from such settings.

## What a fault now costs
[Loads without checkpoints](when-to-checkpoint.md) had been rejected because a crash would cost in proportion to the load. That is so. These are simulated seconds on six nodes, from `LongLoadTest`, one schedule each. Two loads without a fault differ by up to a fifth.

| the fault, and how far the scatter was | with checkpoints: no fault, then the fault | without |
| --- | --- | --- |
| a kill at 30% | 240, 245 | 202, 271 |
| a kill at 90% | 238, 202 | 202, 265 |
| an emptied disk at 60% | 194, 198 | 164, 290 |
| a pause at 60% | 194, 202 | 164, 293 |
| a power cut to every node at 60% | 194, 234 | 164, 334 |

The simulator flatters checkpoints: it charges nothing for sorting and merging, and as much for scanning a row again as for sending it. We chose to do without, since most loads meet no fault, no query waits for a load, and nothing is promised before its commit.
A cluster that loses a machine in most of its loads would do better with them.

Small loads are left as they were. They have nothing to gain, and the drills' schedules then stay the same. `SimulationTest` also passed with every clustering treated as a large load.

## Parquet
One node of four threads on a very busy machine, before these changes. The figures are processor seconds of each node's last two loads, and of three by DuckDB. Wall times were 2 to 3.5 times DuckDB's.

| | 30 million rows of 3 columns | 3 million of 25 |
| --- | --- | --- |
| DuckDB | 4.0, 3.6, 4.2 | 6.1, 5.8, 5.4 |
| Accrete, twice | 11.6, 10.0; 10.1, 9.9 | 10.9, 11.3; 10.0, 9.8 |
| a heap that never shrinks | 10.0, 9.6 | 8.8, 7.3 |
| that, in huge pages | 8.6, 8.9 | 7.0, 6.9 |
| a heap of at least 1 GiB, in huge pages | 8.7, 8.3 | 6.8, 5.0 |

Fetching the narrow rows as Parquet took 4.5 s, against 1.1 to 2.3. A quarter of the command's samples are zstd and a quarter the compiler. It was left alone.

## Wrong guesses
- We expected full frames to halve the packets. A credit still cuts a frame short, and the copies make most of the packets.
- We suspected the leader of being quadratic in a load's blocks. With 18,000 tiny files its control thread took about 1.2 ms a block, and the rate did not fall. All nodes together spent about 10 ms on each block's messages and log entry.

## What is left
- Shares of partitions by speed on eight machines. The slowest sets the pace of two phases in three.
- A sort buffer that keeps batches as they arrive would touch 12 fresh bytes for a row of the universe, and not 18.
- Readers build blocks of a million rows on the heap. Streaming them to the draft would save about a tenth of a Parquet load's samples, and let a huge input have fewer blocks.
- Each task of a load on the nodes probes 64 of its files, which takes 3 ms.
