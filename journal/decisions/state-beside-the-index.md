# State beside the index, and recovery by a sweep

## The problem

Shortest paths over 1.2 billion edges of the deep forest took 163 s on 8 machines, with one lost. Once [a loaded table is its own index](clustering.md), the recursion and its seal are all that is left. Each fact was
hashed into a growing table, looked up again in the index when it fired, sent to a backup with its key, and sorted at the end.

## The roofline

A C program that reads at random in 512 MB, on the virtual machine that all local figures here come from:

| ns a read | overlapped | dependent |
| --- | --- | --- |
| huge pages, or a file that was written in aligned pieces of 4 MiB | 8.6 to 8.8 | 144 to 148 |
| small pages, or a file that was written in pieces of 256 KiB | 18.6 to 19.2 | 212 to 224 |

A fact needs six lines: the directory, the key, its slot, the start of its rows, and two columns. That is about 55 ns. It also sends 16 bytes, half of them as the answer's second copy, which is 180 ns on the 8 machines.

## What was built

A fact's number is its key's group in the index. The value and the stamp share a slot of eight bytes, and keys that the index lacks are hashed. That holds for any `min`, `max` or set whose fired facts probe
an index by their whole key (`KeyedProbe`). Stores with symbols, and those that rules search, stay hashed.

| choice | alternative | why |
| --- | --- | --- |
| Slots are hashed by the key's number until 2 or 3 keys in 100 have facts | Hash the keys first, and renumber later | Numbers never change, so queues and checkpoints need not know. |
| | Allocate pages of the array on demand | Not built: 100,000 scattered facts would touch nearly every page. |
| Stamps stay, also in checkpoints | Only values | Not built: a restored partition would fire all its facts again, at a cost that grows with the query's age. Stamps pack into at most a byte or two. |
| A value's high half is in a second array, made on demand | Widen the array | Nothing is copied, and floats take 12 bytes and not 16. |

## Each step

Four nodes of one thread with TLS, on four cores of a machine whose load varied, so only neighbouring rows compare, and only to about 10%. Each figure is the processor seconds of the last two of at least three repeats, and the digests agreed.

| | forest, 12.5 million facts | realistic graph, 40 million edges | power law, 40 million edges |
| --- | --- | --- | --- |
| `61e64634`: beside the index, in the old table format | 23.0 | 47.4, 48.7 | 7.7, 7.5 |
| the first reader of [runs](runs.md), and queues that work a vector at a time (`9dbaf5a3`) | 22.9, 21.0 | 39.9, 42.5 | 8.2, 8.0 |
| a verified copy of the packed bytes, and no second lookup; not kept | 15.6, 14.2 | 30.3, 30.4 | 6.9, 6.8 |
| the tuned reader (`de51abb2`), and no second lookup (`61eacd14`) | 15.7, 15.0 | 31.4, 31.5 | 6.2, 5.8 |
| with unpacked columns (`99e8df31`) | 14.8, 14.1 | 28.9, 29.2 | 5.6, 5.3 |
| whose misses overlap (`d4324070`) | 12.6, 11.8 | 21.7, 21.8 | 4.5, 4.3 |
| no sort at the seal (`34535a92`), with files in huge pages | 9.1, 8.0 | 17.6, 18.0 | |

Two rows hold two changes each, which were not timed apart. The first row does not compare with `f2be06c2`, which took 29 to 40 s and 4.7 to 4.9 s for the last two at other moments.
State on the realistic graph fell from 462 to 165 MiB.

On a quiet machine of 32 cores, with 8 nodes of two threads and 300 million edges of the forest, `d8849938` and `34535a92` took turns. One run of the former passed the time limit.

| seconds | load | first run | repeat | first run, a worker lost |
| --- | --- | --- | --- | --- |
| `d8849938` | 9.5, 8.9 | 24.8, 24.7 | 7.9, 7.9 | 24.3, 21.1 |
| `34535a92` | 25.0, 18.8, 18.9 | 7.2, 8.9, 7.0 | 5.6, 5.7, 5.5 | 12.5, 11.2, 8.1 |

Most of that first run's gain is the index, which moved into the load. The repeats waited for [hops](cheap-hops.md), which were shortened afterwards.

On 8 machines of 2 cores, 1.2 billion edges of the forest took 52 to 55 s at `49617126` and 35.5 s at `3d3c071e`, with no fault. The target is 30 s with one, so **it is missed.**

So is three times the speed on the realistic graph, at least at the one size that was timed in turns: 20 million edges from the same files, on four local nodes of one thread. A first run there is largely the JVM's compiling.

| seconds | first run | repeat |
| --- | --- | --- |
| `d8849938` | 11.5, 14.2, 16.6 | 5.9, 6.9, 8.1 |
| `6ddc06bf` | 9.4, 10.3, 11.5 | 6.0, 6.1, 6.4 |

The same two builds on a power-law graph of 20 million edges, with a hub of 4 million, had only two turns each. First runs took 10.4 and 11.2 s before, and 5.7 and 5.5 after. Repeats took 2.4 to 3.0 s before, and 2.3 to 2.7 after.

## Wrong guesses

- **That the array alone would be the gain.** It was no faster than the hash table, and on the power-law graph slower, since each merge now read a checksummed file. Reading the file took half of all the time.
- **That unpacking a column would be enough.** It gained 8%, because the compiler did not inline the method that read one value, so misses did not overlap. With the read in each loop it gains 20 to 30%.
  Raising the JVM's limits on inlining made the whole query 15% slower, and its first run over twice as slow.
- **That facts could fire in order of improvement** where they used to fire by age. Longest paths over 2.25 million edges then joined 92 to 120 million rows, against 41 to 84 before. With an array of ages they join 48 to 85 million.

A copy of a whole index would have made stores spill, so the memory is only lent (`Pager.borrow`). The allocator recalls it before anything spills, and it counts towards no quota.

## The sweep

A rewind marks each fact whose consequences every surviving partition has. Those fire again in stored order, only for the restored partitions, and before anything else, so that the restored partitions fire nearly final values.

| | cost of one crash |
| --- | --- |
| a deep tree on 8 simulated nodes, with hops of 25 ms | 5% more time, and 22% more rows merged; 75% more if the sweep goes to every partition |
| the realistic graph on 4 processes, one killed late in a query of 5.0 s | 7.9 s in all, and 91 million joins for 51 |

**Recovery is slower than from a checkpoint.** On 300 million edges of the forest, a silent loss cost 3.0, 6.6 and 7.4 s by the query's report, against 3.0 and 3.4 s at `d8849938`. The query still ended twice as soon.

Checkpoints begin once a recovery could take 45 s: one backup does all the lost work again, and the sweep takes as long as the rules have so far. That is at an age of 23 to 45 s. Dividing by the number of backups would allow over a minute,
but the leader's orders do not say which nodes share a host. A new leader does not know the stage's age, and begins checkpoints at once. Rules with a range, an aggregate or an exchange are checkpointed from the start as before, since their sweep would save little.

The model `recovery.pml` now has the sweep, in 6.0 million states. It finds a missing fact if facts in transit are only swept, and if a partition counts as restored for only one epoch.

## What is left

A forest's fact costs about 650 ns here, twelve times its memory accesses. The profile is flat: a third is in reading the index, and a quarter in the network and waves. The next large step is to store rows by cell, so that a hop reads neighbouring lines.
The reported `lost_seconds` still assumes that a rewind to the start repeats all the time so far, so it overstates a sweep.
