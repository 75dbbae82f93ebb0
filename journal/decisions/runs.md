# Runs

**Outcome.** Every table is a [run](../../docs/internals/storage-format.md#runs): columnar, totally ordered, and written as a stream. Against the format before it, sealing
a forest's index takes about a third of the time, a probe about half, and a scan a third. Sealing in spilled memory takes a thirteenth. A probe is still five dependent
cache misses, and about twice as long as those alone. Sealing power-law keys is no quicker, and [whole queries gained little](#whole-queries) from the format by itself.

## The problem

Sealing, checksums and parity took 26 to 44% of the main job (the design notes' figure). A file was measured, built whole in memory, and read again for its checksums.
Its rows lay in the order in which they had arrived, so two nodes made different bytes of the same rows. Its buckets used the hash's low bits, so it could be
neither cut nor merged. Its columns were interleaved, so a query paid for all of them.

## How it was measured

One thread, 8 million rows of three columns, in huge pages, under a node's compiler flags. Figures are nanoseconds of processor time for each row or key, the best of four.
The machine, a Xeon, had a load of 33 to 43 on 32 cores, so they are good to about 20%. On it one core copies about 7 GB a second, and an overlapped cache miss takes 10 to 20 ns.

| rows | key | other columns |
| --- | --- | --- |
| forest | random, 1.05 rows each | a random id, and a weight under 100 |
| graph | random, 3 rows each | the same |
| member | consecutive, 100 rows each | a snapshot, and one of 100,000 haloes |
| hub | one key has 98% of the rows | as the forest |

A *seal* goes from unsorted rows to a finished file, with statistics and without repeats. A *probe* finds a key and reads two columns of its first row, 1,024 keys at a time.

| before (`f2be06c2`) / first version (`120aa28e`) / tuned (`de51abb2`) | bytes | seal | scan | probe |
| --- | --- | --- | --- | --- |
| forest | 20.2 / 16.5 / 17.1 | 186 / 93 / 67 | 30 / 13 / 8.5 | 365 / 429 / 185 to 208 |
| graph | 13.1 / 12.2 / 12.2 | 110 / 134 / 86 | 24 / 6.3 / 4.9 | 331 / 382 / 187 |
| member | 4.2 / 2.5 / 2.5 | 122 / 97 / 87 | 5.1 / 5.4 / 7.3 | 236 / 289 / 209 |
| hub | 9.5 / 7.6 / 7.6 | 133 / 117 / 94 | 11 / 5.0 / 4.4 | 192 / 178 / 103 |

The old seal kept its file in memory and the new one's output was discarded, which spares it a copy of 2 to 3 ns. The old seal did not order a key's rows.

## Whole queries

The commit before runs (`61e64634`) against `de51abb2`, in turns on a quiet 32-core EPYC: first runs over 100 million rows, on eight fresh nodes of two threads with TLS. Every answer was exact.

| | before | with runs |
| --- | --- | --- |
| deep paths, seconds | 9.92, 8.99, 8.80 | 8.63, 8.35, 9.04 |
| deep paths, bytes a row sent and written | 42 and 48 | 36 and 37 |
| power-law shortest paths, seconds | 3.59, 3.57, 3.76 | 4.09, 3.64, 3.87 |
| power-law shortest paths, ns of processor a row | 706, 707, 724 | 835, 764, 793 |

We had expected a clear gain, and the power-law graph lost 8%. At that commit an index's rows were still binned and packed on arrival, and then copied to the new sorter; `1e2618f4` removed that pass, which we take for the cause but did not time by itself.
Compiling is not the cause: in a fresh process the new seal reaches full speed sooner. Once compiled, both seals take about 100 ns a row of power-law keys, since ordering each key's rows costs what the rest saves.
Its profile is flat, and a cheaper search for full buckets gained nothing. What runs are worth to a query comes from the plans that their order allows.

## Verifying

The design asked for each block to be verified once. That was [tried before, and gave wrong answers](checksums.md#verifying-every-read): a mapped page can be read from disk again at any moment.
So every read is still verified, and the work went into making that cheap.

| | cache lines for a value | cost of the check | space |
| --- | --- | --- | --- |
| as before: 128 bytes, with the checksums at the file's end | 4 | 29 ns | 3.1% |
| 64-byte lines with the CRC inside, one call for each | 1 | 9.1 ns | 6.7% |
| **the same lines, copied together and checked by one call** | 1 | 2.0 ns to copy and 1.05 to check | 6.7% |

A CRC is linear, so a series of sound lines leaves no remainder, whichever lines they are. Values are read from the copy, so nothing can change between the check and the read.
Adding the lines up without copying them was ruled out: a damaged line that is read twice would cancel. The writer still pays one call for each line.

The part's checksum is a CRC-32C too, and cannot tell one sound line from another. Each frame's salt, a CRC-32, restores that, and a mended file must match its salts. At first they were checked only before the last pass with parity, which could then have completed a file around a wrong guess.

## Keys

Sorted hashes lie near a straight line, so a block stores what is left after the line. So do the offsets, and frame-of-reference coding is the case of a level line: one codec serves all.
A directory that held the hash's leading bits would save about 6 bits a key more, by arithmetic. A key could then not be read by its ordinal without a search, and stores that lie beside an index need that.
Consecutive ids are narrower than the gaps between their hashes, so each block chooses.

A partition holds slices of hubs from all over the range of hashes. Interpolating between a block's first and last hash would then put nearly every key in one bucket, so the range comes from the quartiles.
A full bucket is halved, which removed the limit of 256 keys with one hash.

## Probing

We guessed 100 ns, and the first version took 429. We had counted cache misses, and it was bound by instructions: it gathered ten values for each probe, at about 40 ns each.
These changes together gave 185; only the last was timed by itself.

- A bucket's two offsets, a group's two offsets, and a bucket's keys are each read as one stretch.
- Series of the index are never run-length coded, since that doubles their reads. It costs the forest 0.6 bytes a row.
- A line is copied as eight words, in 2.0 ns. The JDK's copy into an array took 7.8, because it tests the array's type each time.

We also expected a verified copy in memory to stay worth having. After the changes above it took 220 ns, no less than the file, since the cost is in decoding. It was replaced by unpacking
each column that is probed often into words. A probe of 30,000 keys then takes 30 ns, where the old copy took 44 and the packed file takes 139. With 8 million keys it takes 105, which is the cost of five misses.

### At the density of a real node

Sixteen runs of 9 million forest rows, 2.4 GB in all, probed in turn. To *fire* is to read a group's rows by its ordinal.

| keys at a time | find | fire one column | fire two |
| --- | --- | --- | --- |
| 1,024, in pages of 4 KiB | 122 | 84 | 125 |
| 1,024, in huge pages | 104 | 66 | 94 |
| 64, in pages of 4 KiB | 135 | 97 | 146 |
| 8, in pages of 4 KiB | 223 | 195 | 268 |

A second layout, with a narrow row's key and values in one line, would fire with one read. One read alone takes 43 ns here, so it would save at most 40 ns for one column and 80 for two.
On eight machines at `49617126` a fired edge cost about 1,750 ns, and waiting for these lines was 18% of the workers' samples. So it was not built: it would gain under 5% there, and perhaps 10% once the rest is halved.
Larger batches and huge pages each gain as much. A table of guesses an eighth the size, meant to keep the directory in the cache, gained nothing that could be measured.

## Sorting and merging

Pages of 32,768 rows are rearranged in place into 1,024 bins, and each bin is finished in the cache by one counting pass and an insertion sort. That is four trips through memory, or 14 ns at this
machine's bandwidth. Adding and sorting take 43 for the forest, and 59 to 78 where a key's rows must be ordered too.

| sort alone | forest | graph | member | hub |
| --- | --- | --- | --- | --- |
| each tie sorted by itself | 46 | 97 | 62 | 97 |
| short ties sorted together, pieces touched before they are copied, vectorised bounds | 37 | 58 | 52 | 72 |

Sorting three rows by themselves cost over 100 ns, all of it mispredicted loop exits. A comment in the old code said that branches find a minimum faster than `Math.min`. On this JDK they take 0.48 ns a value, against 0.14.

The merger takes from each run the rows up to a common frontier, and sorts them with the same kernel. With decoding, that takes 28 ns a row for 4 runs of the forest and 44 for 200.
A heap was not built: at 200 runs it would mispredict about four branches a row.

## Wide rows

Three of 25 random columns, 10 million rows, three times each. The disk reads 8 MB ahead.

| | read from a cold disk | cold, ms | cached, ms |
| --- | --- | --- | --- |
| a run of only those three | 256 MB | 142 to 156, and 270 before compiling | 69 to 86 |
| each column in stretches of 2.6 MB | 938 MB | 416 to 447 | 68 to 80 |
| **that, and the scan asks for its next 16 blocks** | 258 MB | 173 to 176 | 77 to 89 |

In whole queries over cached files (`bin/benchmark --scenarios wide-rows --rows 10M`, eight pairs on one node), wide rows took 1.07 times as long as narrow ones, with a standard error of 0.05.

## Spilled memory, symbols and large runs

| | before | now |
| --- | --- | --- |
| sealing 4 million forest rows when all memory has a spill's checksums, without the disk | 2,039 | 157 |
| sealing 2 million rows of two symbols and a number | 410 | 413 |
| scanning those into a fresh dictionary | 438 | 158 |
| probing them | 546 | 287 |

The old sort went word by word through memory that might be spilled, and verified 256 bytes each time. The new one sorts on the heap, and copies whole lines in and out.

A key with 50 million rows was sealed in 131 ns a row. A partition of 2.3 billion keys was written as three runs, one of them 2.4 GB, and every row and 3 million probes were checked.

## Several runs

Row numbers across runs would need a merge before the first probe. Instead a row belongs to the first run that has it, and later runs' rows are looked up in the earlier ones.
The largest run comes first, and runs whose bounds lie apart are not compared, so a new snapshot costs nothing.

The first `Matches` went through all keys in one run before the next. An aggregate within a rule needs each key's rows together, and would have been silently wrong. That was found by reading, and `RunListTest` now checks it.

| ns a row, for runs that hold these shares | 100% | 99 and 1% | 70, 20, 7 and 3% |
| --- | --- | --- | --- |
| forest, join | 157 to 170 | 322, then 268 | 598, then 507 |
| forest, ordered cursor | 7.8 | 21, then 14 | 59, then 54 |
| member, join | 14 | 73, then 32 | 144, then 120; 59 if appended by snapshot |
| member, ordered cursor | 5.3 | 40, then 14 | 131, then 100; 18 if appended by snapshot |

The joins' second figures come from looking no key up twice in one run, and checking only the rows that can repeat. The cursors' come from galloping where runs take turns in long stretches.
A join still probes every run, so only compaction brings it back to the first column. A Bloom filter for each later run is the next thing to try.
