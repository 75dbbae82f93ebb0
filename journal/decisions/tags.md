# Tags, and taking snapshots out

## The problem
Last month's result could not be computed again, because appends had changed its input. A damaged snapshot could be mended only by loading all 900 again.

## What a tag is
| option | verdict |
| --- | --- |
| A version number in the data set's entry, read through the segments' spans | Not built. It cannot outlive a drop, a replacement or a compaction across it. |
| An entry of a new kind | Not built. A dozen places ask which tables data sets have: garbage collection, the third copy, budgets, loss reports and more. Forgetting one loses data. |
| A `DatasetEntry` named `box@paper` | Chosen. All those places keep its tables without knowing of tags. Every write already checked the name, and `@` was never allowed in one. |

A tag's staleness is frozen when it is made. Its recipes are shared with the data set and name `box`, so judging them later would call every tag stale after one append.

The planner knows a stored relation by its span, and assumed one version of each. A query that compares `box` with `box@paper` has two, with different tombstones.
`StoredInputs` gives the second version a span of its own, so the assumption holds. The price is that indexes of that second version are not cached.

## Compaction
Merging across a tag leaves the tag with its own copy of the old segments.

| rule, for t tags and n appends | segments | copies of a row |
| --- | --- | --- |
| Ignore tags | log n | up to t, since each quiet merge copies everything |
| Never cross a tag | t + log n | 1 |
| Keep the newest eight boundaries, as for caches | 8 + log n | up to t - 8 |
| Chosen: only size-tiered merges cross, and only beyond seven tags | 8 + log n | 1, or about log n |

These were weighed on paper. `MANY_TAGS` measures the last. A rewrite replaces the segments in every version that has them all, and conversion goes from one tag's end to the next, so sharing survives a change of partitions.
A relation with tombstones is converted whole, so tags that have other tombstones then get copies. A tag converts only segments that have no layout. Otherwise it and a data set with a new key would rewrite a shared segment in turn for ever.

## Backups
A folder for each tag would need a loop in every client, would not restore atomically, and would hold the data t times. Instead a tag's relations are further relations of the one backup, and hold only what the version before lacks.
The restore's commit replays the history. Clients already pass relations on unread, so none changed.

## Taking snapshots out
It is a load whose clustering stage also scans the old segments, through a filter. So it is recovered like any stage, and is atomic by the load's commit. A drop is such a load with no blocks.
The first version committed at two copies, as a load does. That took a copy from rows that had three, so the commit now waits for the last one.
Making that copy during the stage, as loads do, failed the drill in one seed of 15, apparently because a report from before the seal passed for a copy. Made after the seal, it passed all of 60.

Four nodes of one thread on four shared cores, with 30 million rows in 900 snapshots:

| | seconds | processor seconds | MB sent | MB written |
| --- | --- | --- | --- | --- |
| the second load of all the rows | 7.4 | 26.0 | 804 | 1,096 |
| dropping one snapshot, three times | 3.3, 2.8, 2.6 | 11.2, 9.4, 9.1 | 526 | 815 |
| dropping twelve, with the leader killed after 1.5 s | 4.2 | 14.9 | 1,029 | 1,433 |
| a tag | 0.04 | | | |

These are from `6cdfc00c`, before the wait for the last copy.

Rewriting only the segments that hold the snapshot was considered. Compaction mixes snapshots, so that is usually the largest segment. Also, the untouched segments would need a new span while a tag still has them under the old one.
Tombstones would cost one snapshot's work, but must cancel exactly one row each, and loaded segments may repeat rows. Replacements are rare, so the whole relation is written.

An append that commits meanwhile makes the replacement fail. Carrying the new segments over is possible, but needs a compaction boundary, and a rule for an append of a snapshot that is being replaced.
It is worth building if a replacement ever takes longer than the time between two snapshots.

**Tests.** `VersionDrills`, `VersionFlaws`, `TagsTest` and Python's `test_versions.py`.
