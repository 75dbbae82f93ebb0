# Stripped files gave stars no mass, and appends left relations with only some snapshots

**How it showed.** Found by the tester of the clients. Without `PartType4/Masses` every star had the mass 0. `stellar` was empty, which
means a run with no stars, if the catalogue lacked `SubhaloMassType` or the snapshots held only dark matter. SWIFT snapshots that were
appended before their catalogues existed never got them, while later ones did. Found by reading the code, by a developer: `--types 1,4` filled
`stellar` with zeros in a run with no stars, and a dataset that only the first chunk lacked was ignored in all of them.

**Cause.** The readers took what is unknown for zero or empty, and each snapshot's relations were joined without regard to the others'.

**Fix.** Unknown masses give no relation, so a program that needs them fails and the others still run. The catalogue's `GroupLenType` also
shows that a run has stars; its first 65,536 groups are searched. `PartialRelations` leaves out a relation that some snapshot or the data set
lacks, and refuses an append that cannot give one that the data set has, or that brings its first catalogue.

**Cost.** `POST /sources/simulation` has a new field, `stored_relations`; an append over HTTP without it is not checked. Planning opens each
snapshot's chunks up to the first with masses, and a dataset that is absent is looked for in every chunk.

**Test.** In `SimulationTest`, `massesThatASnapshotLacksAreNotMadeUp` and the four tests after it. In Python,
`test_stars_are_loaded_for_every_snapshot_or_for_none`.

**A cost,** found by the tester of this fix. A SWIFT run without catalogues cannot be appended to while the data set has a `catalogue` of the user's own, so drop that first, or keep it in another data set.
`15a9717e` took one with no `position` beside it for the user's. Another tester then appended a snapshot before its real catalogue, which was never loaded, so that change was undone.
