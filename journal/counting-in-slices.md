# Counting in slices

## The problem

Lineage counts the particles that each pair of haloes shares. Every joined row was sent to its pair's partition, kept there, and counted when it was sealed. At 1.2 billion rows on 8 machines that took
201 s of 329, most of it in sorting rows that had spilled. The check of halo ids sent all of `member` a second time, and the two recursions ran one after the other, since the rules for gaps had hidden their shape from `DropImpliedGuards`.

Unless a figure says otherwise, it is from four cores of a machine whose other 28 were kept busy. There a simple loop is about twice as slow as on a quiet machine, and times are good to about 30%. Counts and bytes are exact.

## The roofline

With a particle's rows together, the join needs no exchange. What must cross the network is one partial count for each pair of haloes and each share of the particles that is counted by itself. These were counted on the generators' 1.2 billion rows:

| shares | 16 (a worker of 8 machines) | 48 (a partition) | 200 | 400 (a worker of 200) | 1,200 |
| --- | --- | --- | --- | --- | --- |
| partial counts a row, `universe` | 0.186 | 0.303 | 0.455 | 0.526 | 0.636 |
| `realistic-universe` | 0.102 | 0.166 | 0.243 | 0.274 | 0.312 |

A partial count of `universe` has two random ids, so about 18 bytes, which gives 2.9 bytes a row on 8 machines. Each row also needs two columns decoded, one lookup in its own group, and one in a hash table that is far larger than the cache.

## Making replay harmless

| option | verdict |
| --- | --- |
| One partial count for each partition and fixed range, merged by `max` | The simplest. The range must be fixed before anyone knows how many groups it has, so it is either too small or unbounded in memory. It sends 1.6 times as much. |
| Stamp each partial count with its generation, and take it back at a rewind | Not built. Marks are thinned out and sealed partitions cannot go back, both of which are safe only because merging twice is harmless. |
| A store on each machine that adds up its partitions' counts | Not built. It sends a third less than counting by worker, but merges 0.3 rows for each row once more, and its memory grows with the rows. On paper it gains nothing at 11 ns a byte. |
| Zones of snapshots, each read from all of a machine's partitions | Not built. Runs are ordered by particle, so each zone reads every block, and after a loss the partitions are no longer on one machine. |
| Slices that are nested or disjoint | **Chosen** (`Slice`). |

A slice is an aligned range whose length is a power of two, or the partitions that one worker had in the first epoch. So a worker can decide as it goes, by its clock and its memory, whether to double a slice, and a second attempt may decide otherwise.
For each group, sealing takes the slices that lie in no other. No message says that a slice is complete: a partial count is sent only then, so its arrival is enough.

So counts are combined for each worker, and not for each machine. On a machine of many threads that sends more than it need.

**A slice outlasts an epoch.** At first a new epoch threw it away. A loss at 85% of the stage would then have cost, on paper, 1.5 times the stage. Now survivors go on, and send again what they had sent.
A slice that was already stamped is done again, but drops the rows of all but the restored partitions before the hash table.

**A slice cannot end within a key.** If one window of keys takes seconds of work, the worker reports a hub, and the stage starts again with the old plan, whose firings can be resumed. A first version went by the clock, which a pause would have set off.

## The hash table

One thread counted one worker's 75 million of the 1.2 billion rows. Nanoseconds a row, for finding the group:

| | `universe` | `realistic-universe` |
| --- | --- | --- |
| `RowHashIndex`, as every store has it. **Chosen** | 63 to 74 | 46 to 50 |
| each group remembers its successor, and that guess is tried first (`f70c848f`) | 60 | 68 |
| the same with prefetching and unrolled comparisons; it looks up 27% and 50% of the rows | 55 | 54 |
| slots of 64 bits that grow without reading the rows | 60 | 39 to 41 |
| both | 53 | 51 |

The guess was expected to gain threefold, since particles that stay together pass through the same haloes. But the lookups that remain are the cold ones, and real particles leave their haloes too often. Wider slots gain a seventh for a fifth more memory.
Partitioning the rows by radix first was worked out and not built: it copies each row twice, and came to the same figure.

Counts are of distinct rows, and two rules may derive the same one. A set of the current window's rows removes those. With rows in its slots it took 15 to 22 ns, and with row numbers in a sparse table 9 to 11 (`RecentRows`).
A proof that no row repeats would save that, but the library's rules for gaps do overlap.

