# Middling stages, and lineage's counts

**Decision.** A run is stored as it travels, and a maker adds up counts as they come. The small tasks of a stage are dealt together, and pull by machine. Lineage has two stages fewer.
**The target of 60 s on 200 machines is missed.** With the first of these changes, lineage took 112 s there, and 101 s with a machine lost, on a day when some machines ran at 4 to 25% of the usual speed.

## The problem
On [200 machines](../runs/200-machines-with-tasks.md) lineage took 117 s, against a target of 60. Its counts took 19 s to scan and 26 s to pull, at 860 MB from each machine.
Six later stages took 70 s, although each gave a machine only a few million rows. A packet costs 0.18 ms there, and those stages sent 20,000 to 48,000 from each machine.

The plan of that size appears on four processes with 1,200 partitions: its stages have the same titles. It stayed as it is now when the planner's thresholds were divided by 1,000, with the rows.

## What each change gains

| change | by itself |
| --- | --- |
| A run's pieces are packed once, and a source only checks and copies them. They had been written as a table, decoded, and packed again. | With the next change, the counts of 102 million rows write 153 MiB for 400. |
| A piece is ordered by its key in one radix pass. Each column holds its distances from a base, the row before or the key, in four widths (`UnorderedRowCodec`). | They send 103 MiB for 272, copies included. |
| A maker adds partial counts in a hash table, and sorts only the totals (`CountTotals`). | With the two above, that stage takes 16.0 processor seconds for 20.6. |
| A request for runs is for 65,536 rows, not 16,384. | On paper, 1,200 requests from each of 200 machines for about 3,000. |
| Tasks of up to two million rows are dealt together. They ask each source in one frame, and are reported when the last has ended (`SmallAttempts`). | On paper, a pass takes 400 frames from each machine, for 2,400 with one store and 7,200 with three. On 12 simulated nodes, a query of two stages takes 2.5 for each pair of nodes. |
| A run whose rows all stay in their partition is asked for by that partition alone. | On paper, 6 requests for 1,200, in three of lineage's stores. |
| A node that is asked for the rows of a pass that it has not begun reports at once. | Up to 0.8 s for each exchange on 200 nodes. Not timed. |
| A task begins when its files are mapped, not at the next tick. | Up to 0.1 s for each task. With 300 partitions a node, scans had waited for input for half of their time. |
| A run's rows wait in columns, not in rows. | A task of full size takes 6% less. |
| Counts are sealed by their first column although a hub has 16 partitions' share of the rows, not 2. | At 1,200 partitions, no index of the counts, and the recursion starts a stage sooner. That stage took 15 s. |
| `SpeculativeTop1` stores neither the keys that are asked for nor those that remain. A negated relation is taken to lie within a scanned one. | One stage fewer, which took 7 s. Without the estimate, the planner spent that stage on an index. |
| A relation is sealed by the key of a large one that it meets next. | Two exchanges fewer. |

These are 102 million realistic rows on four nodes of one thread, with 96 partitions, and with tasks forced on them. The cores' machine was busy, the builds did not take turns, and every answer was equal.

| | first query: s (processor s) | later ones | MiB sent | MiB written | frames from each node |
| --- | --- | --- | --- | --- | --- |
| `02188100` | 25.9 (84), 23.0 (76) | 19.5 (59), 16.4 (51) | 427 | 632 | 4,900 |
| with the first seven changes | 17.4 (59) | 11.3 (39) | 226 | 346 | 2,400 |
| with all, and other work of that day | 18.1 (63) | 12.4 (44), 9.2 (32) | 217 to 266 | 325 | 2,200 |

## On 200 machines
`fdbf7e5e` had all of those changes but the mapping and the columns. Each figure is of one run, and the second run's machines were slower, so the seconds do not compare well.

| | `aaf9f80f` | `fdbf7e5e` |
| --- | --- | --- |
| seconds, and with a machine lost | 117, 127 | 112, 101 |
| MB sent by each machine, and thousands of packets | 1,372, 250 | 722, 91 |
| the counts' scan, and their pull | 19, 26 | 30, 19; with the loss 24, 18 |
| the recursion, with the search for the best candidates | 25 | 22 |
| the later stages | 44 | 39 |

**We had guessed 56 s, from the mean machine's work.** The later stages now send a quarter of the packets, and half of the machines end a small pass within 2 s. But each pass then waited 3 to 6 s for a few that hardly ran. Three changes followed, and **none has been timed.**

| what the run showed | change |
| --- | --- |
| A slow node was dealt its own tasks in every pass, and was then the only source of their runs. | A small task is run twice once half have ended, and it has had 1.6 times as long as those. A node that loses such a race gets no tasks for 30 s. |
| Every node dialled all others after the counts' scan and after the recursion, since idle links close after 15 s. | The links of passes stay for 60 s. |
| Testing every member against the copy of a million galaxies took a quarter of the recursion's samples. | `RangeFilter` now also guards a copy that outgrows the cache. On paper it keeps back 98% of the rows. |

## One halo with most rows
Sixteen seeds or fewer made a query a lookup, whatever they held. Lineage of one halo with 60% of 15 million rows so indexed them twice, joined 72 million, and took 15.9 s.
A seed that the sample shows three times now counts as the number of average keys that have as many rows (`SeedWeight`). That query joins 33 million rows and takes 4.0 s, where a small galaxy's first takes 3.0.
It still indexes the members by halo for `arrival`. A seed that is small, but leads to a giant, is still taken for a lookup.

## A count must come once
The cover of slices let rows of two attempts merge, and a sum cannot. So a maker that has taken part of a range in one edition, and then meets another, begins again. That costs at most one task, and only if a reply ended within a range of a source that was then lost.
Holding each half-taken range aside would have needed a buffer for every source. Sums with limbs, and partitions that are made in slices, are still sorted.

## What is left
One task of full size, with the particles of one partition of 30 billion rows, takes 3.0 s for 25 million rows. The counting table has 45% of that, routing and packing 20%, and decoding and joins the rest.

| not built | on paper, at 200 machines | why not |
| --- | --- | --- |
| Count only the large groups in a table that lasts, and the others in slices that fit the cache | The scan is 22% shorter, but 28% more partial counts travel. About 2 s. | It loses on `universe`, whose groups are middling. |
| Size the table by a forecast | 5% of the scan | Too little. |
| Pull while the last scans run | 2 to 4 s | The slow machines that everyone waits for would serve meanwhile. |
| Keep the halo with the best candidate, so that `origin` need not join again | Under 1 s | It saves rows, but no stage and no pass. |
| Sort each piece fully | 0.75 of 5.7 bytes | It costs what it saves. |

- A slow owner must still take the copies of its partitions, and a stage waits for those.
- The scan's tail is one whole task, since a partition cannot be shared between two attempts.
- The best candidates are found beside the recursion, on the exchange, so a slow machine scans all its own rows there.
- Every table of a stage that runs as tasks is copied, even one that the next stage consumes.

## Beside DuckDB
Our SQL had found each particle's last halo with a window. That ran out of 10 GB on 20 million realistic rows in DuckDB 1.5, and took three times as long as hash joins on `universe` (9.2 and 10.2 s, for 3.8 and 3.2).
On the library's data, with 100 snapshots and DuckDB 2.0, the difference is only 1.74 s against 1.46. The benchmark now has the joins. **Earlier entries' figures for DuckDB's lineage are those of the window, and flatter us by 1.2 to 3 times, or more.**

**The query is twice as fast as DuckDB's once the node is warm. With the load, the aim of twice is missed: we are level at best.** Both had the same four cores of a busy machine, and Accrete was one node.

| seconds | load | lineage | both |
| --- | --- | --- | --- |
| 102 million realistic rows from Parquet: DuckDB 1.5, into memory | 1.4, 1.6 | 11.1, 11.5, 12.1 | 12.5 to 13.7 |
| Accrete, on a node that has just started | 12.2 | 7.8 | 20.0 |
| Accrete, later | 8.4, 9.0 | 5.0, 5.3 | 13.4, 14.3 |
| 51 million, by `bin/benchmark --peers duckdb`: DuckDB 2.0 | 0.7 | 5.7, 4.9 | 5.7 to 6.5 |
| Accrete, generating the rows on a warm node | 4.6 | 2.9 | 7.5 |

The load stands in the way. It sorts the rows and syncs them, which the query needs and DuckDB's load does not do.
