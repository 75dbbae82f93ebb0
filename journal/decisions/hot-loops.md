# Where the engine's time went

**Overtaken in part.** Tables have [another format](runs.md), and [a later entry](cost-of-a-fact.md) measures what a fact now costs.

Shortest paths on 64 million power-law edges, two nodes of four threads on one otherwise idle 8-core
virtual machine, files in memory, sampled with async-profiler. Old and new ran on two such machines at the
same moment, and they differ by perhaps 20% from minute to minute, so small differences here mean nothing.
[performance-runs.md](../runs/performance-runs.md) has the alternating runs.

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
merging a row.

That stayed true further up. These clusters were up together and took turns, seven times, on an EPYC:

| size for each worker | median seconds, against 4 MB beside it | MB sent by a query that also builds the index |
| --- | --- | --- |
| 4 MB | | 665 |
| 16 MB | 0.76 against 0.89 | 614 |
| 32 MB | 0.73 against 0.87 | 600 |

The index is about 520 MB of each. So the cache starts at 4 MB and, for values that improve, grows to 32 MB or to
the worker's share of a sixty-fourth of `--memory`. Sets keep 4 MB, since their facts' size has a target. On 100
million edges, in turns, a query with its index kept went from 1.29 to 1.48 s at `4515226` to 1.09 to 1.10.
On 64 million, in two later sittings, the medians were 0.61 against 0.54, and 0.82 against 0.68.

## Symbols

With ids as strings of 19 bytes, shortest paths took three and a half times as long. Each symbol that was read from a
file or a batch, written or digested missed the cache two or three times, one after another, and was hashed a
byte at a time. Those now go in batches whose misses overlap (`FileSymbols`). On 16 million edges, in turns, a query
with its index kept went from 0.85 to 0.95 s to 0.65 to 0.69; the first, in one run each, from 4.5 s to 2.9.
They are still well slower than numbers, because each stage makes its dictionary anew from the bytes.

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
- **Touching an edge list's lines before reading them** made no difference (0.93 s against 0.89). Nor did
  three times the sender's buffer, or huge pages for the heap.
- **Picking a key's likely row in half the instructions** gained 2% at most (0.54 s against 0.535). It stayed.
- **Windows four times as wide** gained 10% on two nodes before stages had a horizon, but with
  one and on four nodes only 1% (0.77 s against 0.76), or 8% with a hub, and joined a little more. Never landed.
- **Deeper inlining** changed nothing. A limit of 6 levels, tried together with two flags that were harmless
  alone, made everything 60 to 100% slower.

[Dense ids](dense-ids.md), [compiled rules](compiled-rules.md) and [sorted batches](sorted-batches.md) have entries
of their own.
