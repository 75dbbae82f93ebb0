# Where the engine's time went

Shortest paths on 64 million power-law edges, two nodes of four threads on one otherwise idle 8-core
virtual machine, files in memory, sampled with async-profiler. Old and new ran on two such machines at the
same moment, and they differ by perhaps 20% from minute to minute, so small differences here mean nothing.
[docs/performance.md](../docs/performance.md) has the alternating runs.

## Waiting for memory

A load that depends on the last one takes 150 to 190 ns on these machines once the data passes 16 MB, and
about 10 ns if many are in flight. The first `KeyIndex` already touched slots and rows ahead of use, yet
merging and the sent-cache were over half of a worker's time. The loops were too fat: each read went through
a page table and two checks, and each row through a loop over its one to three columns, so few misses fitted
in the processor's window.

Commit `eb0eb94` made the passes that miss branch-free and columnar, made hash tables contiguous, and wrote
out the loops over a row's columns.

| CPU seconds | before | after |
| --- | --- | --- |
| query with its index kept (four runs) | 5.6 to 6.1 | 4.4 to 5.3 |
| of an index build, grouping and writing (one node) | 3.9 | 1.8 |
| query that builds its index, code already compiled | 24.7 | 20.6 |

Finding each batch's least and greatest value, to pack it, then showed up at a tenth of a build's sending
side. Two bounds that need only `or` replaced it; they sometimes cost a byte a value.

## The sent-cache

| size for each worker | MB sent | CPU seconds |
| --- | --- | --- |
| 0.5 MB | 239 to 244 | 6.0 |
| 2 MB | 178 to 186 | 4.6 to 6.4 |
| 8 MB | 114 to 119 | 4.5 to 5.1 |

These three runs also differed in compiler flags, so only the bytes are a clean comparison. We had guessed
that a cache which fits the processor's own would win. It did not: a miss in it costs less than sending and
merging a row. It is now 4 MB.

## The first query pays for compilation

A fresh node's first query used about twice the CPU of the same work later, and the optimising compiler was
the busiest thread. It was compiling each vector loop again inside every caller.

| flags | first query, s (two machines) | fourth query, s |
| --- | --- | --- |
| none | 4.79, 3.36 | 0.71, 0.50 |
| **less inlining** (kept) | 3.93, 2.66 | 0.75, 0.42 |
| the same, less unrolling, no vector instructions | 4.00, 2.46 | 0.80, 0.45 |
| the same, optimising compiler only | 4.05, 2.99 | 0.80, 0.47 |
| optimising compiler only | 4.81, 3.21 | 0.69, 0.47 |
| less inlining, no speculative traps | 3.59, 3.69 | 0.87, 0.78 |

(48 million edges.) A warm-up run at start-up would hide the rest, and was not built: it would help
benchmarks, and not a cluster that runs for weeks.

## Wrong guesses

- **`sun.misc.Unsafe` would beat memory segments**, above all before compilation. It did not: 35.2 against
  35.8 CPU seconds for a first query, 3.8 to 4.3 against 4.0 to 4.3 later. One constant segment over all
  addresses compiles to the same thing, so the supported API stays. This was a five-line change that was never
  committed.
- **A faster `KeyIndex` could be landed on its own tests.** It changed how new rows are reported, a store that
  had just been added relied on the old way, and components were wrong on the main branch for a short while.
  The simulator found it at once; it had been run before the two changes met, not after.

## Not tried

Dense ids: an index that holds each target's row number, so that merging is one miss into a small array. It
would roughly halve merging, by our estimate, and make the first query's build two or three times as long.
