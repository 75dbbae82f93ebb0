# Stars and velocities were loaded for only some snapshots

**How it showed.** Found by the tester of the fixes to the readers. Where early snapshots were written without their stars, every star
seemed born in the first full one, and `ex_situ` was 0 and not 0.0625. Where one catalogue lacked `SubhaloVmax`, `infall` gave a peak
velocity of 200 and not 300. `position` had the same gap.

**Cause.** Such a snapshot gave the relation with no rows, so `PartialRelations` took it for whole.

**Fix.** A snapshot gives no `star` if its catalogue counts stars and it holds none. A catalogue that lacks a quantity gives a relation with no
splits. If only some have it, it is left out; if none does it is empty, as before. An append is refused if it lacks a quantity of which the data set
has rows, and leaves out one of which the data set's haloes have none.

**Cost.** `stored_relations` in `POST /sources/simulation` is now a map from names to numbers of rows. A run whose snapshots never hold their
stars is refused at the first append whose catalogue counts some, until `star` is dropped. Planning looks in every chunk for an absent quantity.
Stars that are neither in the snapshot nor in any group leave no sign in the files.

**Test.** In `SimulationTest`, `starsAreNotTakenToBeBornInTheFirstSnapshotThatHoldsThem` and `aQuantityIsLoadedFromEveryCatalogueOrFromNone`.
In Python, `test_velocities_are_loaded_for_every_snapshot_or_for_none`.
