# First runs at the institute's density

**Overtaken.** [A loaded table is now its own index](loads-as-indexes.md), and [departures](departures.md) decide when rows are sent.

## The problem
Analysts mostly ask new questions, so they wait for first runs. The aim was to halve those, with a machine lost, at 150
million rows a machine. **It was missed at first, and was then met by [clustering a table as it is loaded](clustering.md).**
[docs/operations/performance.md](../../docs/operations/performance.md) has today's figures.

Figures here are from 8 virtual machines of 2 cores and 8 GB, with TLS, 1.2 billion rows and 112 partitions. Each is one run,
and the machines had other tenants: the old build's components took 45 s, and 68 s an hour later. "Old" is `0106c5a`.

## Where the time went
On one large machine a first run costs 0.25 to 0.45 microseconds of processor a row. On these it cost 1 to 3.5. We expected
the disk, but that reads 1.2 GB/s and writes 400 MB/s. It was the network, which here takes processor time: a node
manages about 120 MB/s with both cores busy, and a small packet costs as much as some kilobytes.

| old, no fault | seconds | of which |
| --- | --- | --- |
| lineage | 151 | index 61, counts 58, two recursions 9, finding the galaxies' particles 17 |
| shortest paths, deep forest | 266 | index 80, recursion 186 with partitions taking turns |
| shortest paths, power law | 75 | index 55, recursion 20 |
| components, power law | 45 | each vertex's two neighbours 32 |

The deep forest's index sent 51 bytes a row: 14 to their partitions, 16 as checkpoints and 21 as the second copy.

## What was kept

| change | why | measured |
| --- | --- | --- |
| No checkpoints for one pass (`CheckpointPolicy`) | They send every row again. After a loss the survivors scan again, and send only to the lost partitions | index of the power-law graph 55 to 39 s; with the next two, lineage's 61 to 39 and the forest's 80 to 58 |
| Runs of equal values, in batches and in loaded files | Input comes grouped by something | the universe on disk 18.6 to 9.4 GiB, its load 32 to 22 s; lineage sends 44 GB for 62 |
| Offsets stored less a straight line; the writer's rows packed; seals queued (`SealQueue`) | Sealing held 46 bytes a row for two partitions at once, and every finished file while it was copied | no index build paged on the node that we watched, where the forest's had |
| A small relation copied to every partition if the scan that probes it is 16 times the copies | 1,317 galaxies in 112 partitions passed a fixed limit, so all 1.2 billion rows were sent to meet them | repeated lineage sends 0.3 GB for 11, and takes 13 to 15 s for 24 |
| A scan reads its other columns after its filters (`DeferredColumns`) | The galaxies' rows are in one block of 900 | not timed apart from the last |
| The budget of packets applies whenever workers are busy half the time (`BusyMeter`) | A worker that runs dry flushes, its peers wake for a few rows and flush too, until packets take 40% of the processor | the forest's recursion 114 to 56 s, with the budget always on |
| A large relation is scanned rather than indexed a second time | A change to the order of planning had lineage index `member` by halo too | 195 to 137 s |

The budget is not always on because a thin recursion on idle cores waits for hops, and would wait longer. That is reasoning: only
"always" and "when busy" were run.

## What failed, and wrong guesses
- **Deciding on checkpoints from the first 8 seconds.** A pass starts slowly, so lineage's counts were checkpointed after all.
  The forecast is now believed only once half the allowance is at stake. It was still over twice too high, since the worker's clock runs while the
  network has its core; that wait is now taken off, up to half (`FiringTimer`). A loss early in those counts was redone in 14 s.
- **Recomputing is not free.** A loss in a pass over the power-law graph takes 22 to 25 s to redo, where checkpoints made it 5 to 7. That gives back
  much of the gain in just the runs that we were asked about.
- **Giving freed memory back after a second**, to leave room for the page cache. The next stage spent 10 s of processor touching fresh pages.
- **A combiner of 256 MB for 32.** Components sent 13 GB for 19, and took 34 s for 32 to 36: they wait for memory, not the network.
  It also made an index build page. Never committed.
- **`sun.misc.Unsafe` for native memory** saved `accrete run` about 10% of its processor time, too little for a deprecated interface. Never committed.

## What was not built
What was left of an index build was one exchange and one copy, about half each. [Clustering, and an index with one copy](clustering.md), were built later.
- **Saving an answer keyed by its first column**, which costs nothing if that column has many values. A saved relation that begins with
  a snapshot number would fill some partitions six times over, and nothing would notice.

## Appends
An append used to drop every index. Now an index of a whole relation stays, and the next query indexes only what has been
added since, with the same route and key. Probes read both (`StagePlan.bases`, `Concatenation`). The next append drops the small one,
and once it would be over a quarter of the large one the whole is built again. So there are never more than two, and a query pays for
all rows appended since the last whole build. Writing a rule once for each layer needed no change to the runtime, but doubles the pipelines
for each atom. Merging the two locally would save the exchange and still pay for the seal and the copy.

Views, such as lineage's counts, are still dropped and made again in full. Their rules may negate, so an append can take rows away from them.

Lineage over 900 appends of 20,000 rows took 6.2 and 6.7 s, against 2.9 and 3.0 over one load (3 nodes on a busy machine). We had blamed the many small files. A
profile blamed two searches through all 900 scans, one for each file that was opened and one for each firing. Without them it takes 3.8 and 3.7 s against 3.0 and 2.8.
What is left is a scan and a set of files for each append; merging small appends was not built.

## The whole library beside DuckDB
We had compared three programs, found 1.1 times, and expected the rest to be alike. With SQL for all 19, DuckDB is 1.7 times as fast
([the table](../runs/performance-of-0.1.md#beside-duckdb)). The earlier figures, one run each from text, were 3.8 s against 1.0 for lineage, 0.7 against 1.6 for shortest paths and 1.0 against 2.4
for components. All 19 answers agreed at once, which is also a check of the library by other means. Sizes above 20 million rows were not run.

The profile is flat, and the loss is in the plans. On a busy machine, with 8 threads:

- **Whole-catalogue work for a few galaxies.** `mergers` spent 1.4 s of 4.7 on two indexes of all 20 million haloes and on counting every id, to check the 317,000 that it visits.
  Magic sets do not restrict that count, because a recursion's result is guessed to be as large as its input. The passes would have to run on true sizes.
- **Scans that exchange every row** to meet a small relation that is too large to copy to each partition. A filter sent to the scan would avoid it.
- **Stages.** `mergers` had 32, at 30 to 100 ms each.
- **Intermediate relations are sealed.** `descendants` writes and indexes 39 million rows that DuckDB pipes into a sum.

Only two things were tried: [copying probed files](checksums.md#small-files-are-copied-after-all), and dropping rules that cannot hold. The four above were not.

## `accrete run`
A quarter to a third of its processor time was the optimising compiler. It now inlines as little as a node does, which took 36 and 41 s of
processor to 25 and 28. The profiles of a toy query were thought to mislead the compiler, but those of lineage on 3 million rows help other programs
too. On a quiet machine, with 16 cores and 20 million rows, from files to files (medians of three):

| seconds, and those of the query alone | lineage | shortest paths | components |
| --- | --- | --- | --- |
| old | 6.5, 3.6 | 4.7, 1.9 | 7.3, 3.7 |
| less inlining | 5.8, 3.2 | 4.5, 1.8 | 6.2, 3.1 |
| and profiles | 5.8, 2.9 | 4.2, 1.5 | 3.9, 1.6 |

The launcher trains on 2 million rows. Nodes do not use the profiles: what they do to a process that runs for weeks was not measured.
