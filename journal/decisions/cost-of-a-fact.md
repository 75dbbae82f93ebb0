# The cost of a fact, and neighbours as positions

**Outcome.** Workers spend 11 to 19% less on shortest paths in deep graphs, and 3 to 8% less on the power-law graph. The flood gains nothing that one machine can show.
**The aims, twice GAP's time on deep graphs and Gemini's on power-law graphs, are missed.** Positions would save another third, but only repeats would earn their cost back, and they are not built. Bitmap frontiers lost.

## The problem

On 200 machines a fact of shortest paths cost about 1.2 microseconds. Profiles of two of them at `02188100` divide the workers' time like this:

| share of the workers' samples | paths | flood |
| --- | --- | --- |
| waiting for lines of the index | 19% | 7% |
| finding a line: the directory's guesses and fences, and the blocks' descriptors | 11% | 1% |
| listing, copying, verifying and decoding lines | 14% | 6% |
| waiting for slots, the table of keys and the unpacked starts | 6% | 16% |
| marking and listing changes for checkpoints | 7% | 8% |

The second row is half as large on one machine. Vectors are shorter on many, so the descriptors probably leave the cache between them.

## The roofline

All other figures are from one virtual machine of 32 cores, whose load was 20 to 30. In C, a line at a random address took 8 ns in 64 MB and 15 ns in 1 GB, in batches of 512. Prefetch instructions gave 6 and 14, so Java's lack of them costs little.

A fact of the forest needs about 5.7 lines: a bucket, a key, a slot, a start, a target, and some of a weight. That is 75 ns. The workers took 340, and the seal 65 more.
Most of the rest was instructions. By the compiled code, one value from the file took about 195, and finding a key about 740. The machine ran about six in a nanosecond.

## Each change

One thread probed four partitions of 20 million keys, 4,096 keys at a time in the order of their hashes. Each row adds one change. Repeats of one row differed by up to 15%.

| ns a key | finding | starts | targets | weights | all |
| --- | --- | --- | --- | --- | --- |
| `02188100` | 92, 89 | 29, 29 | 30, 30 | 24, 25 | 180, 177 |
| lines are copied off the heap, with no checks of bounds | 78 | 25 | 26 | 21 | 154 |
| a key is found by interpolating in its bucket | 76 | 26 | 26 | 20 | 151 |
| narrow series are copied as they are packed | 74 | 21 | 28 | 14 | 140 |

- **Interpolating** gains nothing above the noise here. It stayed because it needs no loop of its own over four keys, nor a second kind of search for full buckets.
- **A packed copy** (`SeriesCopy`) replaced the unpacked one. The forest's starts take 9 MB a partition and not 80, so paths can afford them, and a flood on 150 million edges needs about 500 MB less. A read costs more instructions: transitive closure lost 3%.
- **The directory has 2 guesses for a block and not 16,** and probes read descriptors of three words and not five. Both aim at the second row of the first table, and neither was timed by itself.
- **Changes are marked by the vector.** Among 75 million keys, marking one fell from 5.6 to 3.1 ns, and listing it for a checkpoint from 21 to 8.
- **The queue of pending facts keeps columns.** On the realistic graph, its copying fell from 410 to 140 ms of 9,700.
- **The lines of long groups are fetched ahead.** On the power-law graph, reading them took 370 ms of 3,150 before. It was not timed by itself.
- **A combiner that dropped nothing is tried an eighth as often.** It took 1.2% of the workers' time on 200 machines. That was not timed again.

Two nodes of two threads then ran side by side, one of each build, and each had all the rows. The digests agreed. Neither had a backup, so there were no checkpoints.

| workers' processor seconds | `02188100` | with all but the last change |
| --- | --- | --- |
| paths, forest of 120 million edges | 12.1, 11.1 | 10.3, 9.1 |
| paths, realistic graph of 40 million | 11.2, 9.7 | 10.0, 7.9 |
| paths, power law of 60 million | 4.2, 3.5, 3.4 | 3.9, 3.2, 3.3 |
| components, the forest | 28.9 | 29.4 |
| components, power law | 2.4, 2.1 | **2.9,** 2.1 |
| transitive closure | 9.1, 6.4, 8.1 | **9.3, 6.8, 8.3** |
| points-to | 7.1, 6.0, 6.1 | 7.0, **6.3, 6.8** |

The profile of the last run puts the difference in the hashed stores, which did not change.

At `b6adcb4d`, which has other changes too, three nodes of two threads on five cores took 198 processor ns an edge for a repeat of paths on a forest of 60 million edges, and 383 for components.
In an earlier sitting on six cores, `4719ff91` took 230 and 600, and GAP 65 and 240. These are single runs. The answers were exact, also with the leader killed.

## Neighbours as positions

The commit "Try neighbours as positions, a slot for each, and frontiers as bitmaps" rewrites a stored graph so that a vertex is its partition's first position plus its ordinal. A switch makes routing and finding plain arithmetic.
That is the most that positions could gain, since the answer keeps them in place of its ids. The answers had the right numbers of rows, but their digests cannot be compared.

| processor seconds of a whole node, side by side | ids | positions | saved, ns an edge |
| --- | --- | --- | --- |
| paths, forest | 16.9, 15.1 | 10.7, 9.6 | 49 |
| components, forest | 49.3 | 34.8 | 121 |
| paths, power law | 3.9, 3.6 | 3.0, 2.9 | 13 |
| the same, with a combining slot for each vertex | 4.9, 4.8 | 3.6, 2.8 | 26 |
| components, power law, a repeat | 3.3, 3.1 | 2.5, 2.6 | 11 |

The forest's edges also shrank from 1.8 to 0.5 GiB, without the ids that a real view would keep.

Making the positions took **95 to 99 ns an edge** for the lookups alone, in one process. With a table of keys that might be 50. On a cluster each target must also travel to its partition, and its position back: 10 bytes, or 80 ns at the rate of the 200 machines.

| case | verdict |
| --- | --- |
| paths, with the load | It loses. Every edge is renumbered, and the query follows a quarter of them. |
| components of the forest, with the load | It is level at best. The figure leaves out the real ids, which the labels need. |
| repeats | It pays after two or three queries on the forest, and four to seven on the power-law graph. |
| a slot for each vertex | It needs four bytes for every vertex in every worker, so it suits only small graphs. |

The main job is first runs, so the trial was removed. A cached view of positions is the next step if repeats come to matter. It would have to follow appends and compaction, and the planner would have to prove that rules only join on the ids.

## Frontiers as bitmaps

In the same commit, a bucket of pending facts moves to a bitmap, and fires in stored order. That gives up the order of the values within the bucket, and the further joins cost more than the reads save.

| workers' seconds; million joins | best first | buckets of 16,384 | best first | buckets of a million |
| --- | --- | --- | --- | --- |
| power law | 3.3, 4.0; 60 | 4.6, 4.3; 75 | 3.4, 3.5; 60 | 5.3, 5.6; 83 |
| realistic graph | 9.4, 8.3; 45 | 11.4, 10.1; 51 | 8.1, 9.0; 45 | 12.4, 12.7; 53 |

It was removed. A flood has no order to lose, but its offers already wait for a pass in the index's order.

## Why power-law graphs stay behind

These are three nodes of two threads, on five cores, with 60 million edges. Gemini's whole query took about 2.1 processor seconds in an earlier sitting.

| processor seconds | first run | third or fourth run | of that, workers | compiler |
| --- | --- | --- | --- | --- |
| paths | 22.9 | 8.2 | 4.6 | 1.5 |
| components | 19.8 | 6.7 | 2.6 | 1.2 |

- **Paths** hash every edge's target once, in the combiner, and 18 million rows still pass it. Merging those takes a third of the workers' time, the combiner a fifth, and reading the edges a fifth.
- **The first run of components** takes half of its time to find the vertices and each one's least and greatest neighbour. That hashes all 60 million targets, which the peers do in a load of 9.5 s or more.
- **A repeat** joins only 7.7 million edges. But it scans all of them once more, for those that leave the giant component, and it has seven stages that each seal and sync their tables. Under half of its time is the workers'.

## Wrong guesses

- **That a verified copy in memory would be far quicker than the file.** It saves 5 to 7 ns of 25. Locating and decoding a value cost more than verifying it.
- **That the compiler always inlines a read of memory.** It does not in a loop that was compiled before it had counts, as when a query turns from the file to a copy. That loop then took 32 ns and not 20, for good. Nodes now run with `MinInlineFrequencyRatio=0`.
- **That huge pages for the heap, and loops without safepoints, would help.** Side by side they took 8.2 s against 7.9.
- **That loading an offer's line before storing to it would hide the miss.** It took 946 ms against 932. Matching 256 keys at a time in the table of keys gained nothing either.
