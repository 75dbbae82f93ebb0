# The snapshot before is the one before among those loaded

**The problem.** `lineage` joined on `s - 1` and `s - 2`, so with two snapshots missing it stopped at the gap and reported a complete answer. The
`-trees` programs failed at any gap, and `descendants` had no check. Real runs lose snapshots, and IllustrisTNG's full ones are not consecutive.

## Where the order comes from

It cannot come from `member`, where a snapshot with no haloes looks like a missing one. Three sources were considered.

- **`scale`, as an ordinary input.** `lineage` would stop working on data that has none. A user's own `scale` often lists the whole run, loaded or not. With two data sets it may come from the wrong one.
- **Facts that the linker writes.** An append between linking and accepting the query would leave them out of date.
- **An input that the leader binds** to the `scale` of the data set that `member` is read from, if that has [a record](simulation-record.md). This was chosen (`snapshots_of`, `RecordedSnapshots`).
  It is bound in the same step as the other inputs, which also gives the note that names the gaps.

## The rules

Each variant ran on a generated universe of 20 million rows and 900 snapshots, on three nodes of one thread, on a busy shared machine. These are single runs.

| variant | first run, s | with cached views, s |
| --- | --- | --- |
| the old program | 7.1 | 3.4 |
| the same, with one scan in place of `first_use` and `last_use` | 8.0 | 2.6 |
| joining on `next(r, s)` in place of `s - 1` | 11.8 | not run |
| the old rules, a second relation for haloes just after a gap, and the check for gaps | 6.3 | 2.6 |

The plain join was the first guess, and is the easiest to read. But `HoistInvariantJoins` caches the counts only if every rule of `shared` reads nothing but large inputs, so it
gives that up. For the same reason the rules for gaps cannot be further rules of `shared`. The old rules are still sound beside a gap, where they find some of the right particles and no wrong ones. So they stay as they are, and
`shared_over_gap` adds the rest. The planner drops its rules once it sees that there is no gap.

The single scan took its stage from 1.1 s to 0.8 s in a first run, and from 1.4 s to 0.7 s later. That pays for finding the snapshots of `member`.
With one snapshot left out, the program took 8.4 s and 2.8 s. With only every third, a third of the rows, it took 6.5 s and 4.7 s, since nothing that crosses a gap is cached.

**The result.** `bin/benchmark` on 20 million rows, in turns with the release before, for three seeds. Every answer was exact. The new build also has TLS for every client and a third copy.

| seconds | before | after |
| --- | --- | --- |
| first run, on new processes | 16.0, 15.4, 16.5 | 16.5, 18.1, 18.0 |
| first run, on warm ones | 8.5, 8.5, 8.6 | 7.7, 8.7, 7.2 |
| with cached views, warm | 4.0, 3.7, 4.2 | 3.7, 4.1, 3.2 |

The two programs in turns on one warm cluster of the new build took 8.2, 6.9 and 6.3 s (old) and 7.0, 6.3 and 6.6 s (new). With cached views they took 3.6, 2.5 and 3.2 s, and 3.1, 2.7 and 2.7 s.
A small question on a recorded simulation has two more stages, of about 15 ms each. In one round at 4 million rows, `descendants` went from 4.4 s to 5.2 s, `sublink-trees` from 4.6 s to 6.0 s and
`overlap-trees` from 1.3 s to 1.6 s, with their new checks. DuckDB's unchanged queries were 4% to 42% slower in that round too, so the cost of the checks is not known well.

## Other assumptions that nothing checked

- `sublink-trees` and `descendants` added up ranks of several particle types. The check of `gadget4-trees` moved to `parts/ranks`. `ranked` has no type, so the programs cannot pick the dark matter themselves.
- A snapshot with haloes but no particles ended every tree, and so did `most_bound = 0`.
- A halo could be in one snapshot by its particles and in another by the catalogue, or in a snapshot that `scale` lacks.
- `ex-situ` took a star to be born outside any halo if `member` lacked the snapshot of its birth.

**Tests.** `LibraryAnswers.theSnapshotsNumbersDoNotMatterIfTheyAreListed`, `broken-assumptions.csv` and `test_simulation_record.py`.

## Small generated universes had gaps

`FaultRunTest` later failed because `lineage` refused a generated universe of a few haloes. The generator's halo finder misses one halo in 25, and had missed all of snapshot 785. Generated data has no record of its snapshots, so that looked like a missing one.
The generator now misses no halo in a snapshot that would otherwise be empty (`SmallUniverseTest`). Every universe without such a snapshot has the same rows as before.
Giving generated data a record would have changed no rows at all, but it would not reach files that `generate -D` writes.
