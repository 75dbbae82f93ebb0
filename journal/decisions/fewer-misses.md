# Fewer cache misses for each fact

**Outcome.** Components, and shortest paths on the realistic graph, take 10 to 20% less processor time. Paths on the deep forest gain nothing. **The aims of 75 and 30 s with a loss are not met by this,** nor are those for the realistic graph and for short memory.

## The problem

On 8 machines with 1.2 billion edges and a loss, `684b5c23` took 37 s for paths and 136 s for components: 87 for the flood, 30 for the best seeds and 19 for the answer. One node was sampled throughout.

| share of the workers' samples | flood | paths |
| --- | --- | --- |
| finding keys in the index | 24% | 28% |
| reading where their rows start, and the rows | 19% | 30% |
| claiming a slot, with its cache miss | 6% | 11% |
| writing checkpoints | 9% | |

The loss came when the flood had followed about 95% of its edges. By that node's load, the sweep then took about 10 s. The next 16 s went on flooding the lost partitions beside a first checkpoint, and 11 s on sealing and copying the cells.

## The roofline

A fact of the flood read five arrays at random: buckets, keys, slots, starts and targets. An overlapped miss took 15 to 20 ns on our busy machine, and 35 to 50 on the eight. So the floor is 90 ns here, where the workers took about 320.
There it is about 200, and 115 more for the bytes sent, against about 460. Tuning could therefore gain a third at most. Only a layout that puts neighbours together would lower the floor, and [that costs a flood to make](rows-by-cell.md).

## Each change

Seven builds ran side by side on a quiet machine of 32 cores, three times. Each was one fresh node of two threads on four cores, so compiling is included. The digests agreed. Each row adds one change, and `3bf3a66a` has the scripts.

| processor seconds | components, forest of 60 million | components, realistic 30 million | paths, realistic | paths, forest |
| --- | --- | --- | --- | --- |
| `0a4c7779` | 31.3, 24.5, 23.6 | 15.9, 14.1, 14.1 | 13.1, 12.9, 12.1 | 9.0, 7.0, 9.1 |
| `KeyTable` (`25365a61`) | 24.4, 24.2, 21.4 | 14.4, 13.0, 11.9 | 12.6, 9.7, 10.0 | 9.2, 8.1, 8.5 |
| slots by the vector (`2210a2ce`) | 27.5, 21.2, 22.4 | 12.8, 12.4, 11.5 | 12.8, 9.4, 9.3 | 8.8, 7.6, 6.8 |
| offers written once (`a95edfc7`) | 29.2, 23.3, 20.6 | 13.7, 11.7, 11.4 | 11.7, 10.7, 10.4 | 8.3, 7.3, 8.0 |
| uniting by splicing (`4e7af50e`) | 28.5, 22.5, 19.4 | 13.6, 12.8, 11.5 | 11.1, 10.7, 9.8 | 8.7, 8.6, 8.3 |
| unpacking later (`6cb5c428`) | 26.8, 21.8, 20.1 | 13.7, 11.9, 11.6 | 12.1, 11.8, 10.6 | 7.6, 8.9, 9.1 |
| dense positions as a span (`0b24a023`) | 25.5, 20.0, 21.0 | 13.8, 13.0, 11.0 | 11.8, 9.5, 11.1 | 9.1, 8.1, 8.9 |

**Only the first two changes show above the noise.** The others rest on profiles, or on sizes that this table does not reach.

- **`KeyTable`** finds a key in one cache line. In a profile of 100 million edges, finding fell from 103 to 56 ns an edge, with the table's making included.
- **Offers** go straight to 128 bins, and take 16 bytes each instead of up to 40. That gains no time with ample memory.
- **Splicing** took 116, 97 and 93 ns a contact among 20 million cells, against 208, 178 and 168. With a few million cells it gains nothing. On the eight machines every node waited 4.4 s or more for this one thread.
- **Unpacking** cost 1.8 ns a byte in fresh pages, so a flood never earned back the copy of its targets. A column now waits for a probe to every 6 bytes, not 20. A flood knows that it will probe every key, and makes its table at once.
- **Spans** are meant for sweeps and seals, and no sweep was timed. The same commit overlaps the misses of growing slots, and keeps consecutive keys together in the combiner.

On 30 million power-law edges with a hub of 4 million, the first and last builds took these processor seconds:

| | before | after |
| --- | --- | --- |
| paths, first run | 14.2, 14.0, 14.1 | 13.8, 14.3, 14.1 |
| paths, repeat | 6.0, 5.5, 5.8 | 5.8, 6.3, 5.7 |
| components | 8.4, 3.4, 2.6 | **8.6, 3.5, 3.3** |

Components were slower in each turn, though within the spread of the seven builds. Hashed facts had gained a step in restamping, which was then taken out. That was not timed again.

## Short memory

Components of 40 million edges, with 32 MiB for the engine. Each figure is one profile on crowded cores.

| build | workers' ns an edge |
| --- | --- |
| before | 2,050 |
| with the changes above | 1,700 |
| and cold slots give up their memory once three times as much has spilled | 1,460 |
| and the flood is a third as wide, with a slot cache half as large | 1,400 |
| and a cache that spilled is made again (`3c062982`) | 1,290 |

With ample memory the workers take about 300. **The last three were not merged.** The slot caches still spill, beside the contacts' buffers and the checksums, and the simulator does not run those paths. The caches need a reservation of their own.

## Wrong guesses

- **That the table of keys would pay after a probe for every 16 keys.** Paths on the forest reach a fifth of the keys, and finding rose from 146 to 188 ns a fact, of which 68 were page faults. It now waits for one in three.
- **That grouping the answer by label would be quicker.** By arithmetic it saves 11 of 47 GB written, or 14 ns a row, and the sort costs 25. It was not built.
- **That a flood's second pass over its keys was the lost time that went unreported.** `HOST_LOST_IN_COMPONENTS_AND_ALL_IS_REPORTED` failed on seed 1, by 0.2 s. With that pass counted, 3 seeds of 12 failed.
  In all of those the index build was 2 or 3 s slower, and it ends a minute before the crash. The drill now leaves out that difference, whichever its sign.
  **That does not explain everything:** at `684b5c23`, seeds 9 and 10 fail by 4.0 and 2.5 s, and by their stages' times they still would. Undisturbed floods vary from 99 to 104 s, and the report's margin is about 3.
