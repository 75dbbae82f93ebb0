# Counting in slices

**Overtaken in part.** Large counts now [run as tasks](stages-as-tasks.md), and [lineage has two stages fewer](middling-stages.md).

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
| `RowHashIndex`, as every store has it | 63 to 74 | 46 to 50 |
| each group remembers its successor, and that guess is tried first (`f70c848f`) | 60 | 68 |
| the same with prefetching and unrolled comparisons; it looks up 27% and 50% of the rows | 55 | 54 |
| slots of 64 bits that grow without reading the rows | 60 | 39 to 41 |
| both | 53 | 51 |

The guess was expected to gain threefold, since particles that stay together pass through the same haloes. But the lookups that remain are the cold ones, and real particles leave their haloes too often. Wider slots gain a seventh for a fifth more memory.
So the plain table landed first. On 8 machines the counts then took 22.8 s of a first run's 32.8, at 190 ns and 3.3 bytes a row. Profiles of other queries there put a random read at 55 to 100 ns, so the table was tried again.
These figures include removing repeats and adding, and each pair ran side by side:

| | `universe` | `realistic-universe` |
| --- | --- | --- |
| 128 small tables, for which rows wait in bins (`f3e66077`) | 103, against 80 | 69, against 49 |
| no successors, but a match is extended through the groups that arrived next; the index grows fourfold. **Chosen** (`GroupTotals`) | 45, against 77 | 46, against 50 |

Bins lost with pages of 4 KB too (97 against 82), since they save misses of the TLB but not of the cache. They were not tried on the 8 machines. Extending matches needs no pointer, so its reads do not wait for each other.
It switches itself off on the realistic data, so that gain is only for runs in which particles stay bound for long.

Counts are of distinct rows, and two rules may derive the same one. A set of the current window's rows removes those. With rows in its slots it took 15 to 22 ns, and with row numbers in a sparse table 9 to 11 (`RecentRows`).
A proof that no row repeats would save that, but the library's rules for gaps do overlap.

## The other stages

| change | by itself |
| --- | --- |
| The check of ids reads the counts. A particle with no halo just before counts for its own, so the counts show every halo and snapshot. | It had sent all of `member`, in repeats too: 4.4 bytes a row at 40 million rows of `universe`. Now 0.1. |
| The rules for gaps are rules of `shared`. A view may be joined through small relations (`LookupTables`), and is named after their definitions (`ViewIdentity`). | With a gap, a repeat joins 0.12 rows for each of the input's. Nothing that crossed a gap had been cached. |
| `DropImpliedGuards` sees through an inlined rule, and reads `matched` from `ancestor`. | One recursion for two: 1,300 to 1,800 hops for 3,300. |
| The counts are sealed by the later halo. | No index of them: one stage and 0.4 bytes a row fewer. |
| A lone seek halves its group, and a `min` takes a group's first row (`ValueSearch`, `GroupOrder`). | On the realistic data, the stages of confirmed candidates and of `origin` fell from 64 and 71 ns a row to 38 each. |
| `DirectKeys` finds a snapshot in a small table by subtraction. | Hashing took 28 ns of each such probe's 42. Not timed afterwards. |
| `RangeFilter` tests a scan against the bounds of what it is sent to. | For 200 machines, where a million galaxies are too many to copy. On paper it keeps back 98% of the realistic rows, and none with random ids. Not timed. |

**Why 2 million rows were as slow as 40.** After `galaxy(g)` had selected one halo in 200, the estimate let `ancestor(g, a)` do so again. So joining every particle with every ancestor of its galaxy seemed cheap.
At 40 million, `SpeculativeTop1` hid that. A probe now narrows its variable's domain: 2.7 million rows are joined for 44, and 4.6 bytes a row sent for 99.

## Other spellings

First runs on 100 million rows of `realistic-universe`, one each, on 4 nodes of one thread. All but the first two find only `ancestor`, and the sum ignores lost haloes.

| | ns a row | bytes a row |
| --- | --- | --- |
| the library's program | 271 | 2.1 |
| that of `d8849938`, whose check reads `member(_, s, h)`, on nodes that had just started | 484 | 1.8 |
| one recursion, with a `count` column | 147 | 0.7 |
| a relation of steps with `t - s = 1`, and `count : { ... }` | 156 | 0.9 |
| `sum 1 : { ... }` | 222 | 1.2 |
| a derived relation `previous`, before `DirectKeys` | 306 | 0.8 |

The aggregates at first sent every joined row anyway, to bind their groups. `DropRestatedGroups` removes that, and the steps are then inlined. The old check now reads an index of distinct haloes and snapshots, which is built in slices.
That needed the sample to show that a halo decides its snapshot.

The library's trees were run once each on 4 million rows and 3 new nodes, with answers equal to those of `f2be06c2`. What the last two still spend was not traced.

| seconds, and bytes sent for each row | `f2be06c2` | `6c8d8561` |
| --- | --- | --- |
| `overlap-trees` | 2.8, 20.5 | 2.0, 1.6 |
| `sublink-trees` | 8.3, 96.7 | 5.9, 11.8 |
| `gadget4-trees` | 4.2, 32.9 | 4.4, 10.5 |

## The result

Seconds for the library's program, in turns with `d8849938`, three times each. The realistic rows were loaded from files. Every pair of answers was equal. "Cold" is a cluster's first query, and "first" follows it with no view cached.

| | 100 million rows, 8 nodes of 2 threads on 32 cores: `d8849938` | `3d3c071e` | 40 million, 4 nodes on 4 busy cores: `d8849938` | `3d3c071e` |
| --- | --- | --- | --- | --- |
| `universe`, cold | 27.1, 16.1, 12.6 | 9.4, 7.4, 7.6 | 20.7, 19.7, 17.1 | 11.5, 8.8, 9.9 |
| first | 14.5, 14.9, 8.6 | 6.3, 5.1, 5.2 | 11.4, 10.3, 10.7 | 5.5, 4.3, 4.6 |
| repeat | 6.5, 6.6, 4.7 | 3.0, 2.7, 2.9 | 5.4, 5.1, 4.3 | 4.2, 3.8, 3.9 |
| realistic, first | 11.6, 11.2, 9.7 | 4.3, 4.2, 4.1 | 12.4, 12.0, 11.0 | 6.3, 6.3, 5.8 |
| repeat | timed out, 4.5, 3.6 | 2.6, 2.4, 2.3 | 3.9, 3.7, 3.6 | 3.7, 3.1, 3.1 |

So the realistic data gains 1.9 to 2.7 times at these sizes, against a target of 6. The old build does not spill at them, and the 32 cores' host was overloaded.

On 8 machines with 1.2 billion rows and no loss, single runs took 32.8 s with the plain table and 36.2 s with matches, against 329 s. Much else changed between those two. In the second, the counts took 26.4 s and sent 6.2 GB for 3.9.
A profile shows workers sending while they were still counting, so slices had probably reached their limit, which was 12 seconds. It is now 20; that has not been timed there. The stage also began to checkpoint when it was nearly over.

[The next entry](realistic-lineage.md) goes on from here, and says what is left.
