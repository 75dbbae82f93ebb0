# A tester of the newest code in 0.3.0

**About 5,700 answers were compared with independent ones, through about 160 faults. None was wrong, and no data was lost.** The one find costs only time.
The tester was a model that wrote none of the code. It used real processes on three cores, and builds from `32e193c7` to `8025a5db`.
Its scripts were not kept. The data was small, and all but one of the clusters had at most seven nodes.

## The find

A restore, `drop --snapshots` and `load --replace --snapshots` each write a relation as one segment. On a node of 448M, a field of 7 million rows that appends had left in three capped segments had one afterwards.
Queries then skip nothing. It is in [the known issues](../../docs/known-issues.md).

## What held

| what was tried | compared with | answers | faults |
| --- | --- | --- | --- |
| Random histories of graphs in up to 15 segments, with ids that rise or fall, repeated rows, tags, saves, refreshes and restores. They ran 23 programs, among them paths, components, sums along trees and steps. Some met an append or a drop of indexes in mid-query. | scipy, numpy and DuckDB | 797 | 42 |
| Chains of three saved random programs, with negation, aggregates and recursion, through 345 refreshes. Notes said that 190 of the 1,035 programs ran afresh. | DuckDB | 1,360 | 23 |
| Sums, means and deviations over segments with repeated rows, of floats from 10⁻³²³ to 10¹⁵⁰, extreme integers and unsigned numbers | exact arithmetic | 467 | 8 |
| 828 random steps on a simulation: late fields, wildcards, catalogues alone, drops, replacements, tags, restores, and three changes at once | the HDF5 files | 2,910 | 8 |
| A simulation beyond the cap on segments, through appends, drops, a replacement, refreshes, a tag and restores | numpy | 27 | 4 |
| Components with scouts, and shortest paths, over 5 to 7 million edges on four or five nodes. One run had 1.5 million edges on 24 nodes, and lost three for good. | scipy | 136 | 52 |

The faults were kills of one node or of all, wiped folders, pauses of up to 12 seconds, and nodes that were stopped for most of each tenth of a second.

- **Short memory.** One history had 4 million edges on three nodes of 448M that were told of a cache of 60 MB. Its partitions took turns, and five of its queries recovered from a kill.
- **Answers that are grouped by label** were read by Python, by JSON pages, as CSV and Parquet, through saves and lookups, and after 24 partitions had become 76.
- **Upgrades.** Four histories began on `4719ff91`, and went on from its folders or its backups.
- **Mutants.** 149 random recursions by keys or by steps, with up to five changes to their rules, agreed with the reference evaluator in interpreted plans.

## Large copies

Every node was killed at once in 25 rounds, during a load, a save or an answer with parts of 11 to 14 MB, or directly after its acknowledgement. In the 17 rounds that had been acknowledged, the copies were compared byte for byte.
Then two of each part's three were deleted, or all three were damaged in different places. All 25 rounds read back exactly.

| the nodes' folders were on | rounds |
| --- | --- |
| ext4 with blocks of 1 KB, which was shut down without flushing its journal, as in a power cut | 9 |
| tmpfs | 8 |
| ext4 behind a preloaded library, which refused `O_DIRECT` to one node, and told the others of blocks of 12 KB, 128 KB and 4 MB | 8 |

ramfs reports no free space, so a query there fails with "the disk is full".

## Not tried

- Stages as tasks, relays, and a leader that is far behind. Those need more rows or nodes than three cores can run.
- A real limit on the page cache, TLS, partitions of the network, and NFS or Lustre.
- Symbols as keys, and SWIFT's or AREPO's files.
- Promise 4. A lone node that was killed every 50 seconds never finished a long sum along trees, since it has no backup for its checkpoints.
