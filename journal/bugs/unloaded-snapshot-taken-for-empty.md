# The library took a snapshot that was not loaded for an empty one

**Who found it.** An independent review of 7143d708 found it in `particle-path`, and a tester of 7143d708 in `ex-situ`. We found the others by reading every program.

**How it showed.** With trees that cover more snapshots than `member`, `particle-path` called each move across the gap a `return`, and the first loaded snapshot an `accretion`. `particle-lineage` gave too late a `first_held`.
With the early snapshots left out, `ex-situ` took older stars as born in the first loaded one. `mergers` took the haloes of such a snapshot to have no stars, and `infall` could miss the peak velocity.

**Cause.** These programs read the absence of a row as a fact about the particle or the halo. Only the programs that link haloes checked for missing snapshots.

**Fix.** The rows that would give the right answer are not there, so each program fails if its answer rests on a halo in such a snapshot. The message gives a fact with which to go on.
`parts/searched-snapshots` checks `member`, by the simulation's record or else by its rows. A snapshot may well have no stars, so `stellar` and `velocity` are checked only by the record.
We did not add the linking programs' check of gaps, since trees and particles that are equally sparse give sound answers.

A tester of the fix found that Python refused the advised `stellar_scale` and `velocity_scale`. The `check` request now lists such an input if rows are supplied for it.

A tester of abf34d95 found that the record also vouched for a `stellar` that the user had loaded, and so for snapshots that were appended later. `mergers` took their haloes to have no stars. Stars do not vanish from a whole box,
so `parts/measured-snapshots` now also fails for a snapshot with no values after the last that has some. Beside a simulation it does so after the first (`norIsOneThatCameAfterTheMeasurements`). Snapshots before the first cannot be told from ones with no stars yet.

**Cost.** Queries that were answered from partial data now need the snapshots, or those facts. Saved results of these programs also depend on the simulation's `scale`.

**The whole box.** `accretion-histories` and `merger-rates` took a snapshot of `scale` that the trees leave out for an empty one. That gave medians of 0, and rates over too short a fall in redshift. They now pass over a snapshot
without haloes, unless the simulation's own `catalogue` shows that it had none. Other data loses the rows of zeros before its first haloes (`aSnapshotThatTheTreesLeaveOutIsNotTakenToBeEmpty`).
We first read `catalogue` by its name, and a tester found that a user's own table of that name was then refused. It now comes through the simulation's record.

**Two relatives.** A tester of abf34d95 found both. `ex-situ` knew the first loaded snapshot only from a simulation's record, so in plain files an accreted star was still "in situ". It now also goes by the trees and the particles,
and such data needs the advised fact if its numbers do not start at 0. `merger-rates` took an early empty snapshot for the one before the trees' first, and reported no mergers there. An empty snapshot now counts only if it comes directly before.
The tests are `aStarInTheFirstSnapshotOfPlainFilesHasNoKnownBirthplace` and `noMergersAreCountedAcrossASnapshotThatTheTreesLeaveOut`.

**Test.** The last two rows of `broken-assumptions.csv`, and `LibraryByReferenceTest.aSnapshotThatWasNotLoadedIsNotTakenToBeEmptyUnlessAFactSaysSo`. In `test_simulation.py`, `test_a_snapshot_that_only_the_trees_have_fails` uses a real record.
