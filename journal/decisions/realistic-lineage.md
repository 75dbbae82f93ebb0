# Lineage on the realistic universe

**Overtaken in part.** Large counts now [run as tasks](stages-as-tasks.md), and [lineage has two stages fewer](middling-stages.md).

## The problem

[Counting in slices](counting-in-slices.md) made realistic lineage under 3 times as fast as `d8849938`, where 6 times was wanted. **On one machine that target is still missed.**

Unless a figure says otherwise, it is processor time on four cores of a busy machine, where unchanged stages varied by half from run to run. So gains are given as shares of one profile where that is possible.

## Where the time went

152 million rows on 4 nodes of one thread took 220 to 290 ns a row at `4c4e0964`, once the code was compiled.

| share | work | least that it could take |
| --- | --- | --- |
| 22% | finding each row's group | two misses of the cache for the two rows in five whose haloes are small: about 12 ns a row, of 55 |
| 12% | the three joins within a window | a few passes at 1 ns each |
| 6% | decoding | about that |
| 5% | dropping repeated rows | nothing, since none is repeated |
| 10% | two more scans of `member`, for its snapshots and for the galaxies' particles | half, if they shared the first scan |
| 12% | sorting and sealing | |
| 33% | the ancestors, the five stages of `arrival` and `origin`, and waves | grows with the answer, which has a row for every 50 of the input |

A cluster's first query also spends up to 7 s of processor on each node in compiling.

## Cliffs on other shapes

These mattered more than anything in the profile. The deep universe (900 snapshots) cost the same for each row as the usual one. The wide one did not: with 10 snapshots, 100 million rows took 58 s against 9.

| processor seconds for 20 million rows | 30 snapshots | 10 | 3 |
| --- | --- | --- | --- |
| before | 7.1 | 37 | 42 |
| Groups of under 8 rows are joined where they lie too. They had been indexed twice more. | 7.3 | 22 | 26 |
| An intersection's indexes count at their full price. `arrival` is a triangle, and three more indexes of `member` had seemed cheap because they would be kept. | | 9.0 | 13.5 |

The answers were equal. `CostPerRowTest` now has the wide universe. Small groups with scattered snapshots do not fit a window's direct slots, so the window now hashes them; that was not timed.
`SpeculativeTop1` required 32 candidates for each key, and the usual universe has about 35. At the 11 of 30 snapshots it breaks even (7.3 against 7.1 above), so it now requires 10.

**Appended snapshots.** After 100 appends and compaction, 50 million rows took 16.0 s against 16.4 for one load. Directly after the last append they took 40: compaction had 30% of the samples, and merging the runs for the scan 9%, because it sorted single rows.
`GroupMerger` now orders whole groups, and checks the rows only where two groups meet. Its gain has not been timed.

**2 million rows** took 2.0 s, against 6.4 for 50 million. The old cause was [an estimate](counting-in-slices.md#the-other-stages). What remains is seven stages, and 0.7 s between them for planning and commits.

## The hash table

One thread found the groups of 38 million rows, in nanoseconds a row:

| | realistic | `universe` |
| --- | --- | --- |
| `RowHashIndex`, with matches extended | 72, 72, 91 | 49, 54, 63 |
| keys in the slots, so one miss for two. It must be twice as large, and moves every group when it grows | 47, 56, 57 | 69, 74, 88 |
| the present layout, but raw, fused, for three columns and never growing: a bound | 33, 36, 37 | 44, 45, 49 |

We had taken the gap for the cost of bounds checks. But timing each pass showed 23 to 35 ns in the one that should wait for nothing. It read four slots from any position, so three reads in 16 reached into a cache line that had not been fetched.

| change to `RowHashIndex`, and so to every store | that pass |
| --- | --- |
| a probe starts at a multiple of four slots | 9 to 11 ns |
| slots are fetched into arrays, where the compiler vectorises the choice | 1 to 2, and 3 more for the fetch |

Three columns are now compared in one pass. A separate pass to fetch the rows first gained nothing.

## Repeats and joins

Each row now carries its key's number in the window, so a join need not find the key again. Opening the joins fell from 6.3% of the samples to 3.1%, and carrying the number costs 1.2%.

A group keeps the number of the last key that it has counted, in the low bits of its count. A row of a later key must be new, so rows are hashed and compared only in windows where that test fails. That took the 5.3% to about 2%.
Telling rows apart by the scanned row that they came from would have been as cheap, but only for programs that keep the snapshot in their counts.

With the hash table, counting became a quarter cheaper, measured against the stages that had not changed.

## Sealing

The partial counts were written as a run, synced, and read again to be added up, because a sealed partition may have to take late rows. On 8 machines a node was idle for over a second during that sync.
Now the seal sorts the buffer where it lies, and the buffer is written only if rows come meanwhile. Its gain has not been timed there.

## Memory

One node of 1G, whose engine had 504 MiB, was started afresh for each query. Its peak, spills included, was 460 MiB for 100 million rows and 472 MiB for 300 million. Slices are then smaller, so a row cost 332 ns for about 280.

On 8 machines, 500 million rows each cost 230 ns a row against 184 at 150 million, and the counts sent 7.7 bytes a row against 2.9.

## The result

300 million rows on 8 nodes of 2 threads and 1500M, on 32 quiet cores, three runs in turns. `d8849938` was given the new generator's jar. Every pair of answers was equal.

| seconds | `d8849938` | `e21d074f` |
| --- | --- | --- |
| a new cluster's first query | 25.3, 25.2, 22.7 | 8.0, 9.0, 8.6 |
| the next, with no view cached | not run | 6.1, 6.9, 6.1 |
| sent | 7.1 GiB | 0.87 GiB |

That is 2.9 times. On 8 machines, 1.2 billion rows took 33.6 s for the realistic universe and 25.8 s for `universe`, in single runs with no loss, before the change to sealing.
One node's profile there shows its cores at work for about half of the realistic run, so the rest is the network, syncs and the slowest node.

## What is left

- Counts are still combined for each worker. By machine, 8 machines would send a third fewer, which on paper saves 13% of that stage on `universe` and 6% on realistic data. Workers would have to wait for each other.
- `origin` repeats the join that has confirmed `arrival`, and each of their stages sends a row for every particle of the answer once or twice.
- An input with a hub among its keys is not counted in slices at all.
