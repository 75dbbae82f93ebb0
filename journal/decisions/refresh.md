# Refreshing saved relations, and views that follow appends

**Overtaken in part.** [A later entry](refresh-follows-the-snapshot.md) takes fewer stages, and changes when a refresh runs afresh.

## The problem
One snapshot of 900 changes about 0.2% of the rows, and every saved result and cached view was made again. The aim was 5% of a first run, with unchanged rows left where they are.
Appends are not monotone for the library: the last snapshot's haloes lose their descendant -1, and merging trees change their labels.

The roofline is the new rows at a first run's rate: 450,000 rows at 0.5 to 2.3 µs each, so 0.2 to 1 s of processor time, beside 100 to 460 s.

## Choices
The options that are not marked as built were weighed on paper.

| question | not chosen | chosen |
| --- | --- | --- |
| How is a delta found? | Counting derivations. Recovery relies on merging twice being harmless. | Delete and rederive, on the optimised program, as ordinary clauses. Nothing in the runtime changed. |
| How are rows taken out? | Rewriting the segments that have them: relabelled trees lie in every segment. Filtering in `RunList`: each of its many readers would have to be right. | Tombstones, subtracted by the planner. A reader that knows nothing of them gets the relation derived whole, which is slow but right. |
| A row that comes back? | Tombstones that apply only to older segments. | The relation is written anew. Both lists then only grow, and row counts and digests are differences. |
| What is kept? | Everything: SubLink's `common` has two rows for each input row. Nothing: rederiving a halo's group needs an index of all particles by halo. | Aggregates, recursions, and sets that are four times smaller than their inputs. A group that is not among the kept rows is new, so its new rows are all of it. |
| Where? | In the cache. A table that a failed refresh left there would hide its error from the next one. | Hidden relations of the data set, committed with the outputs. Compaction, copies and indexes work on them as on any other. |
| Errors? | An incremental error check. | If a delta rule meets an error or a check finds a row, the query goes on as a fresh run. |
| Atomic chains? | Real versions for results that are not yet saved. An index of those could have served other queries. | Pending versions, which no real one follows. The commit renumbers them. |
| An index after many appends? | Built before: one increment, made again from all rows since the base, until it was a fifth of the relation. | A chain of pieces of falling size, with a version for each stored relation. |

Components are not propagated, since that needs an index by the other end and a hop for each snapshot. A former label stands for its component, and the operator runs on the new links.

## What each change gained
Three nodes on four shared cores, `overlap-trees`, the first refresh after 898 snapshots:

| | stages | rows handled in the first stage |
| --- | --- | --- |
| first version, 30M rows | 15 | 1,125,294 |
| with the three changes below, 20M rows | 7 | 182,266 |

- Comparing candidates with former rows took a stage for each relation. Bounds now often prove that they cannot meet, and a small delta is joined twice in one stage. That removed about five stages.
- Deltas needed no tables of their own, and a set's delta follows from what was rederived. That removed three.
- An index of two of `member`'s columns was built again each time, because its 300,000 rows were compared with the 66,000 appended ones and not with their 600 projections. That was most of the rows.

The three were made together. Their shares are read from the lists of stages, and were not timed apart.

With 200M rows in 900 snapshots on eight nodes of two threads, a first run and a refresh took: `shortest-paths` 8.3 s and 0.4 to 0.7 s, `components` 29.5 and 2.4 to 2.7, `sublink-trees` 32.8 and 3.2 to 3.5,
`gadget4-trees` 20.6 and 4.1 to 6.9, `overlap-trees` 7.5 and 1.8 to 2.2, and `lineage` 9.4 and 2.5 to 4.5.

## Wrong guesses
- That rows would set the cost. They do not: the figures were 130 to 360 ms for each stage, except in `lineage`. A refresh usually sends 1 or 2% of a first run's bytes.
  Only `shortest-paths` meets the 5% in time. `overlap-trees` takes 1.6 to 1.9 s after ten snapshots and 1.8 to 2.2 s after 900, and `shortest-paths` 0.4 to 0.5 s and 0.4 to 0.7 s. After ten, a fresh run is as quick or quicker.
  `lineage` takes 1.0 to 1.2 s and 2.5 to 4.5 s, so it does grow, and the cause was not looked for. The other three programs were not timed after ten at this size.
- That a group without a former row is new. A `stddev` of one value has no row. The differential test found that.
- That over-deletion is rare. In `forests`, a halo whose descendant changed made its seed suspect, and with it the whole tree: 10.6 to 14.7 s, against 3.9 s for a fresh run.
  A recursion now ignores a lost row if the columns that its rule reads are still there.

## What is left
[A later entry](refresh-follows-the-snapshot.md) takes up the first three.

- Planning is about 40% of a refresh's time, and 45% of that is optimising the same program again for every stage. A plan that a query keeps would remove it.
- The deltas after the first stage have a few thousand rows. Running them fused, as a small query runs, is the way to the 5%.
- A deletion that does reach most of a recursion costs about three fresh runs. Nothing stops it early.
- A rule that must be checked for errors as written is checked over whole relations.

**Tests.** `RefreshesAgreeTest`, `RefreshDrills` and `RefreshFlaws`, `RefreshTest`, and Python's `test_refresh.py`.
