# Faster loads

**Overtaken.** [Loads are now sorted by tasks](loads-as-tasks.md).

**Outcome.** The aim was to halve a load, and it was missed. A large load now writes a third less and has no temporary runs, and on eight machines it takes a tenth to a third less time.
What remains is mostly three transfers of every row, at the pace of the slowest machine.

## The problem
Once [every load ended in an index](loads-as-indexes.md), 1.2 billion rows on 8 machines of 2 cores took 78 to 87 s for the universe, and 112 to 158 s for the forest.
The forest's 17 GiB became 104 GiB of writes: the staged blocks, sorted runs at the owner and at the backup, and three copies.

## The roofline
For the forest on those machines, from a profile of one node. A second of the load is 13 ns a row.

| | ns a row | |
| --- | --- | --- |
| the generator | 220 | It stands for the parser. Tuning it would only flatter the benchmark |
| three transfers of 14.6 bytes, at 11 ns a byte | 480 | Mostly outside our process. Three copies need them |
| one scatter, sort and encoding | 150 | |
| four writes, at 1.3 ns a byte | 80 | |
| **in all** | **930** | **70 s**, if no core is ever idle or stolen |

So half of 140 s lies at the roofline itself.

## What was built
| change | its gain |
| --- | --- |
| [Checkpoints begin by what a loss would cost](when-to-checkpoint.md) | No runs at the backup, and no merge there: 17 GiB of writes, and a tenth of the samples in Java code |
| Sort buffers keep narrow columns in 2 to 7 bytes (`NarrowArray`), and may take three quarters of the memory | The forest's 150 million rows take 2.7 GB and not 3.6, which fits a node of 6 GB. The owner's runs and merge go too: another 17 GiB, and a third of the sorting threads' time |
| Past that limit, buffers are flushed one at a time | Only the excess pays for a merge. Not timed |
| A task goes to the node that has just finished one | A fast node had been idle for a quarter of the parsing. That took 28 s for 42, on machines that differed 2.2 times |
| Blocks stream to a draft, and are not built in memory first | Five fewer passes over each byte. Not timed by itself |
| The third copy is fetched beside the second, and a request asks for four chunks | No gain could be told from noise |
| A modest input has 16 splits and not 192 | The blocks of a million rows had taken 5 of 8 s on fresh nodes, since each is an entry in the log. They now make a twelfth as many |
| Senders try less often to drop repeats where they found none | That had been a tenth of the workers' time |

## Results
Eight machines, until the last copy exists. Each figure is one run, and each column had other machines. In the forest's first new run, the node that we watched had 30 to 45% of its time stolen, against 10% in the old.

| | `3d3c071e` | `05aab336` | with the first six changes |
| --- | --- | --- | --- |
| forest: seconds | 147, 158 | 154, 112 | 127, 95 |
| of which parsing, scatter, and sealing with copies, in the first run | 42, 62, 43 | | 28, 43, 56 |
| forest: processor seconds, GiB written, GiB sent | 1,184, 104, 49 | | 962, 70, 49 |
| universe: seconds | 87 | 78 | 71 |
| universe: processor seconds | 672 | | 522 |

On four nodes of one thread that shared four busy cores, three loads of 40 million forest rows in a row took 78, 47 and 51 processor seconds at `4c4e0964`, and 63, 42 and 41 with the first six changes.

100 million forest rows on 8 nodes of two threads with TLS, on one machine of 32 cores, three runs of each in turns. The times include 1.4 s to start the command.
Other machines took processors from this one, most of all in the first old run and the second new one.

| | `4c4e0964` | with the first six changes |
| --- | --- | --- |
| seconds until it is acknowledged, on fresh nodes | 11.2, 11.0, 11.0 | 8.5, 18.5, 10.0 |
| the same for a second load | 18.7, 8.7, 7.0 | 5.8, 14.9, 6.7 |
| processor seconds of that load | 149, 122, 108 | 93, 127, 96 |

A first load on fresh nodes also pays for about 1,100 optimising compilations, which keep the compiler's thread busy from the scatter to the end. None takes 2% of that time.

## What did not pay
- **Fewer packets.** Frames of 112 KiB, no flush while a pass waits for credit, and one flush of a socket for several writes. A megabyte of the scatter took 41 packets for 46, which is worth under 1%.
- **Recorded profiles on the nodes.** A first load took 6% less processor, and lineage 13% less. But lineage is what the profiles are recorded from, so they stay off.
- **Parity while streaming** would save 1% of the processor by the profile, and lose a check of what was written. Not built.
- **Clustering in segments while the load is read.** It is not needed for the disk, and the first query would pay for the segments. Not built.

We had guessed that the temporary runs were most of the gap, since they were a third of the writes. With all else that was removed, they were a fifth of the processor time.

## Peak disk
The universe takes 8.8 bytes a row in each copy, and 9.2 as staged blocks. The owner now deletes a partition's runs as soon as its part is durable.
On tight disks the third copy waits until the blocks have gone.

We ran a twentieth of 500 million rows for each node: three nodes with 25 million rows, 1,200 MB of disk and 650 MB of memory each, so that most rows went through runs.
The files peaked at **29 bytes a row,** and lineage then took them to 30. A stage of the full size may begin to checkpoint, and backups keep their runs until it ends, which adds about 10 bytes a row.

On eight machines, 4 billion rows then peaked at **19.9 GB on a node,** or 40 bytes a row. The load was acknowledged after 216 s and had every copy after 261 s, and lineage took 110 s. That is one run.

## Full disks
A load whose clustering had failed waited a further 20 s for copies of its blocks. It now fails 4 s after the clustering if a disk is still full, since the nodes have deleted the clustering's files by then.
Failing at once would be wrong: a node reports a refusal for three seconds, so loads that can be stored unclustered would fail too.

On three nodes with 64 MB of disk, two loads failed 4 s after their clustering, and a smaller one kept its blocks. `LoadingTest` has both cases.

## Other targets
All on four busy cores.

- **Wide rows: met.** Three of 25 columns of 12 million rows took 1.04 times as long as narrow rows on a first run, and 0.96 on a repeat. The standard errors of ten pairs are 0.06 and 0.09. With 5 million rows, where a query takes 0.12 s, they were 1.02 and 1.28.
- **900 appends: met.** A self-join of 18 million skewed rows took 0.64, 0.66, 0.57 and 0.68 s, against 0.69, 0.61, 0.58 and 0.73 after one load.
- **Symbols are still sent three times in a stage that checkpoints, on purpose.** Merging four runs of two symbols takes 1,050 ns a row, and sending its 30 bytes 330. With only 1,000 distinct symbols it is 115 against 56.
- **Beside DuckDB: met for text only on a warm node, and missed for Parquet.** One node of four threads reads the files itself, and DuckDB writes a database file. Our times include about a second to start the command.

| seconds | Accrete | DuckDB | DuckDB, sorting by the first column |
| --- | --- | --- | --- |
| text, 30 million rows of 3 columns | 9.0 on a fresh node, 5.8, 5.6 | 3.2, 3.8, 4.2 | 5.6, 4.5, 4.1 |
| Parquet, the same | 4.6, 5.6, 6.4 | 1.2, 1.2, 1.2 | 2.6, 2.6, 3.1 |
| Parquet, 3 million rows of 25 columns | 5.8, 5.4, 5.7 | 1.6, 1.4, 1.5 | 2.1, 2.3, 2.5 |

Reading Parquet is a sixth of our processor time. The rest builds an index, and its profile is flat.

## What is left
- Staging is about a tenth of a load's own processor time, and keeps parsing and sorting from overlapping. Scattering straight from the parser needs the layout before the sample is known.
- The scatter seems to cost the machines' tunnels twice as much for a byte as the copies do. We did not find out why.
- In the scatter most machines were 15 to 40% idle, which looked like too little credit. But one was only 3% idle, and the others then waited ten seconds for its seals.
  It parsed half as fast as they did, and held as many partitions. Placement by the measured rate of work would mend that.
- The Python client still hands out tasks in turn.
