# Derived tables without copies

## The problem
Every index and intermediate table was written on two hosts, with parity and an fsync. That is half of a build's bytes.
[One copy had been tried](clustering.md), and a loss then cost 103 s, because the whole index and the stage that read it began again.

## The rule
A derived table is copied once losing it would cost more than about 20 seconds (`CopyPolicy`). One crash takes parts of every uncopied table, so the times of all that are in use
are added up, with those that they were made from, and multiplied by the number of heavy stages that a rebuild would compete with. Answers, snapshots and stored data are always copied.

After a loss, `PartRebuilder` runs the table's plan again beside the waiting stage. Rows go only to the lost partitions. Runs are totally ordered, so the same rows
give the same bytes, and the part gets its old name. Nothing else notices: the reader keeps its state and its positions.

## Choices
| question | chosen | why not otherwise |
| --- | --- | --- |
| which stages | those without recursion, over a million rows, and [later 65,536](library-stage-by-stage.md) | A recursion must be run again whole. A small stage would put its plan in the log twice to save a few kilobytes |
| when to decide | at the start, and revoked as the stage ages | The owner must know before it seals |
| a table far smaller than its input | copied in the background | Counts take many seconds to make, and a fraction of one to copy |
| when to rebuild | once a stage reads the table | A query holds indexes that it will never read again |
| a kept index, after its query | stays uncopied, and is dropped if it is lost while idle | Copying it then would slow the next query by as much as was saved |
| other bytes than before | the table is planned again whole | So a stage that has read it for two minutes has it copied |

## The result
Deep paths over 100 million edges that needed an index, on 8 nodes of 2 threads with TLS, on one noisy machine. A node was killed in the recursion.
The first of three turns ran out of time for both builds. `1e2618f4` also has [arrangements](arrangements.md), which save no transfer in so short a stage.

| | `49617126` | `1e2618f4` |
| --- | --- | --- |
| bytes sent for each row | 35.1, 35.0 | 19.1, 19.3 |
| the same with a loss | 45.8, 46.0 | 27.6, 28.0 |
| seconds, first run on a fresh cluster | 11.3, 9.6 | 9.3, 7.8 |
| seconds with a loss, warm | 7.6, 7.5 | 8.7, 8.9 |
| of which reported lost | 1.6, 2.2 | 3.5, 3.0 |

**On loopback, where bytes are cheap, a run with a loss is a second slower.** On the target machines the 18 bytes saved are worth 200 ns a row, or 15 s of a run at full size,
against an estimated 6 s for the rebuild. That has not been measured there.

## What went wrong
A rebuild first wrote its temporary runs under the table's own id. That table is committed, so storage refused them as dead, and the query failed for "full disks".
`FAULT_DURING_A_CHAIN_OF_REBUILDS` found it. A rebuild now has ids of its own.

Kills of real processes then gave the same failure in half of the runs of components, and no drill had. A stage there seals several tables. The query let one go while all were being rebuilt,
and it was deleted. A table now stays until its rebuild ends.

## What is left
- About 7 of the bytes that a loss adds to each row are the repair of the input's third copy, which competes with the query. Letting it wait a minute would gain perhaps 5 s at full size.
  It would also lengthen the time at two copies, so it was not done.
- A loss is noticed only when a search for the part has failed twice, which takes about half a second.
