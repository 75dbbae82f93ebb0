# Segments, compaction and conversion

**Overtaken in part.** Large segments are now [capped](beyond-memory.md), and those that refreshes follow are [merged only in tiers](refresh-follows-the-snapshot.md).

## The problem
Each append was a table of its own. Plans had a pipeline for each, the catalogue grew without end, and a clustered relation needed a special index of its appended rows.

## The descriptor
| option | verdict |
| --- | --- |
| A table lists runs that other tables wrote | Not built. A part's table is how storage, repair and the nodes' reports name it, so all of those would change. Each append would log the whole list again. |
| A stored table that includes others | Not built. Every question about copies would have to follow the inclusion. |
| A relation lists immutable tables of one layout, and only the planner unites them | Chosen (`c17cdc2c`). Storage does not change. A query binds tables when it is submitted, so its row numbers cannot move. |

A union's id is negative, so that looking it up in the catalogue fails at once, and never finds only some of the rows.
Each segment has a `Span` of versions. Cached views are named after the span, so compaction keeps them, and the rows since a version are the segments that end after it.
An index by another column and its increment are such a union too, which removed `StagePlan.bases` (`b9f84634`).

A relation takes about 100 bytes of the catalogue for each partition and segment. For 10^12 rows on 1,200 partitions in 15 segments that is under 2 MB.

## When to merge
A probe of k runs costs about k probes, so one segment is best. But merging everything after each append is quadratic. `RewritePolicy` merges four or more segments of like size
at once, and merges a relation whole when it has been quiet for a time that grows with the square of the merge's cost: seconds for 200 million rows, and about 35 hours for 10^12 on 200 machines.
A quiet merge stops at the version of a cached index, which could otherwise not tell the new rows.

The owner and the backup each merge their own runs, and compare checksums. The cold replica fetches the result. Clustering the union by a stage would have needed no new code on the nodes,
but it sorts sorted rows and sends them twice. That is kept for segments that lack the layout: older formats, a changed key, and what repartitioning leaves.
Cutting and joining runs for a new number of partitions was not built, since that is rare.

Four nodes of one thread on four shared cores, 900 appends of 20,000 rows with no pause, at `b9f84634`:

| | |
| --- | --- |
| mean time of an append, by hundreds | 194, 138, 115, 113, 84, 84, 87, 105, 115 ms |
| most segments at any time | 17 |
| a self-join at once, begun on 10 segments and cold code | 4.8, 1.14, 0.85 s |
| the same on one segment, some seconds later | 0.83, 0.78, 0.78 s |
| the same after one load of all the rows | 1.01, 0.78, 0.76 s |

## Safety
Segments are replaced only when no partition lacks a copy of anything, so a lost answer or a full disk postpones compaction until the operator has dealt with it.
Pages and backups read parts by name, outside any query, so they take a `TablePin`. Postponing the replacement for them was simpler, but steady previews would have stopped compaction.

An older table loses its layout at the first start, and from then on is like any other segment without one. The scan of an old file turns -0.0 into 0, so conversion does too.
What its layout said, that a stage had made it and by which column, moves to the relation's entry.

**Tests.** `RewriteDrills` and `RewriteFlaws`, the two `RewritingTest` classes, and `ReleaseTest`. The simulator has no files of older formats, so its conversions follow a repartitioning.
