# `--only` emptied an input with `snapshots_of`

**Found by** a tester of abf34d95.

**How it showed.** An output that read `loaded(snapshots_of="member")`, but not `member`, had other rows with `--only` than without: all 24 snapshots seemed unloaded, where two were. The query was complete.

**Cause.** `UnneededInputs` followed only rules, so it took away the `.input` of `member`, and nothing said which simulation was meant.

**Fix.** A relation whose snapshots are needed stays an input. In the other direction, the snapshots of an input that is taken away count as incomplete, so no check fails for their absence.
The upgrade marks old saves of this shape as stale.

**Cost.** Such a query needs the relation to exist, as it does without `--only`.

**Tests.** `ComponentInputsTest.onlyKeepsTheRelationWhoseSnapshotsAreRead` and `RecipeLookupsTest.whatAnEarlierReleaseMisreadIsDoubted`.
