# Building an index

**Overtaken.** Indexes are now [runs](runs.md), which are [collected on disk](arrangements.md) or [made by tasks](stages-as-tasks.md).

An analyst's first query on new data spends most of its time building indexes: shortest paths on 268 million
edges took 10 s at first and 2 s afterwards. We set out to halve that. **The build's own work fell by about 45% on one
processor and 25% on another, and a fresh cluster's first query by 10 to 35%.** So the aim was missed.

## Where the time went

64 million power-law edges, two nodes of four threads on a busy Xeon, at `4515226`. CPU seconds of both nodes:

| | |
| --- | --- |
| the query itself | 7.5 |
| sealing: grouping, statistics, writing | 10 |
| scanning, routing, packing, collecting | 5 |
| sockets and the two copies | 4 |
| extra on a fresh cluster: compiling, running uncompiled, touching new memory | 22 |

Checkpoints were not in it: a stage that only moves rows already takes none for its first 80 generations.

Sealing read every row from memory five times and wrote it twice: count the bins, deal, sort a bin and write it
back, survey, measure, fill. It held three forms of a partition at once, at 24, 24 and 10 bytes an edge.

## What was tried

Nanoseconds a row for one thread to seal 5.6 million rows with power-law keys, on the Xeon:

| | |
| --- | --- |
| as it was | 84 to 91 |
| the same passes, column by column in short loops (`9b28bf4`) | 71 to 74 |
| that, with addresses masked so that the compiler drops its bounds checks (never committed) | 68 to 78 |
| that, through `sun.misc.Unsafe` (never committed) | 68 to 72 |
| **packed runs** (`7eea3a8`): 11 on arrival, in place of appending, and 44 at the seal | 55 |

We had read the profile as too many instructions, since bounds checks stood high in it. Removing them changed
nothing; the loops were waiting for memory. So the design that was kept makes fewer trips to it:

- A store that is only collected is a `Pile`. Each 32,768 rows are sorted into 512 bins as they arrive, and packed:
  17 bytes an edge. Only then do whole rows go out to memory.
- `Grouping` fetches one bin's pieces from all the runs, finishes it in the cache, and hands it straight to the
  `TableWriter` or the `Reducer`. The writer takes its statistics then, and keeps each key once.
- A sender had a buffer for each partition, over a megabyte together, and wrote to them at random. It now appends
  to one buffer and sorts that by partition. Columns that need all eight bytes are copied whole.

The price is that a pile reorders its last rows, so a checkpoint may save a row twice (`PileStore`). Runs of half
the length made no difference that we could measure.

Sorting only row numbers would save the most memory, but would read a spilled partition 512 times. It was not built.

## The result

The Xeon, as above, one run each. With the code compiled, the build went from 19.4 CPU seconds to 10.7, and from 2.33 s
to 1.06. A fresh cluster's first query went from 49 CPU seconds to 34.

An 8-core EPYC virtual machine, 128 million edges, old and new alternately with a fresh cluster each time. It varied
by a quarter from minute to minute. The last two runs of the new code also have the larger sent-cache.

| seconds | `4515226` | new |
| --- | --- | --- |
| the index, code compiled | 2.75, 2.66, 3.07, 2.61 | 1.75, 2.42, 2.13, 2.19 |
| the whole query, code compiled | 4.62, 4.28, 5.10, 4.40 | 3.29, 4.13, 3.39, 3.55 |
| the whole query on a fresh cluster | 8.64, 6.60, 6.29, 6.66 | 5.64, 5.89, 5.68, 4.91 |

With one of four nodes killed, on 96 million edges there (one run each, digests equal):

| seconds for the whole query | `4515226` | new |
| --- | --- | --- |
| no loss | 3.58, 4.00 | 2.80, 3.09 |
| killed 1 s after the command was started | 4.82 | 3.87 |
| killed after 2 s (new: 1.7 s) | 5.09 | 4.20 |

A loss costs about 1.1 s either way. Survivors scan again, but send only to the partitions that were lost.

## What is left

No step of a compiled build now takes a tenth of it. On a fresh cluster each node still spends nearly 4 CPU seconds
compiling some 700 methods, none for longer than 0.15 s, and a virtual machine adds over a second for the first
touch of the pages that the files go into. Without tiered compilation, with more compiler threads, with less
unrolling, with huge pages for the heap or with a small young generation, the first query was no quicker, in one or two noisy
runs each.
