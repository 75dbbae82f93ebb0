# Dropping a snapshot deleted rows of the user's own relations

**Found by** two testers of 7143d708.

**How it showed.** After `--fields 'Subhalo/*'`, `drop --snapshots` and `--replace` also filtered a loaded `SubhaloMorphology`, or the user's own `stellar`.
Such a relation also made appends fail, for lack of a field of its name.

**Cause.** Nothing recorded which relations the run had given, so `SnapshotColumn` and `FieldCoverage` judged by name.

**Fix.** Each relation has a `RowOrigin`, which `DatasetManager.put` keeps for loads, saves and restores alike. Tags and rewrites copy it with the relation, and a
backup carries it inside the relation's schema, which every client passes on. Only `SIMULATED` relations lose snapshots. If the user has appended to one, nothing
tells the rows apart, so the change is refused. Once the record of a run is deleted, its other relations take no snapshots that are not known to be its own.

**Old records.** Refusing every old data set would have cost all users a reload. `UnrecordedOrigins` takes a relation to be the run's only if four things agree:
its name, its exact columns, the commits that changed it, and its number of rows against the record's counts. If only some agree, changes of snapshots are refused until
the owner decides. One case remained that no evidence separates. In a data set that 0.2.0 restored or dropped snapshots from, all relations have one commit. A user's relation
with the run's name, columns and exact number of rows then passes for the run's. The count is only a bound for `header` and AREPO's `star`, and is unknown for snapshots that were recorded without their files.

**A fix that failed.** At first a relation was the user's if neither its commits nor its count agreed. A tester showed that one row appended to `position` under 0.2.0
spoils both, so later snapshots were left out of it in silence. Such a relation is now in doubt if it has ever grown (`UnrecordedOriginsTest`).

In an old backup the count alone decided at first, and a tester lost the rows of a corrected `velocity`. Such relations are now `PROBABLY_SIMULATED`, and lose
snapshots only once a tag keeps their rows.

That still left the guess in place for old folders, and let any tag stand for the owner's consent. A folder's records of a restored data set equal those of a freshly
loaded one, so every old relation with rows is now at best `PROBABLY_SIMULATED`, but for the three that no user's load could extend. Only a tag named `origins-checked` lets it lose snapshots.

**Cost.** The first change of snapshots in a data set of 0.2.0 is refused until its owner has made that tag. An append of snapshots no longer adds rows to a relation that the user has replaced. An old field that omitted rows with a NaN is in doubt.

**Tests.** `test_origins.py` and `test_histories.py`. On 7143d708, its seed 100 from the folder of format 4 loses rows of `stellar` at step 17. Four other seeds
ended sooner, at the refused append. `ACCRETE_HISTORY_SEED` and `ACCRETE_HISTORY_STEPS` choose other and longer histories.
