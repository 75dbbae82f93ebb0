# A refresh read stored relations as they were at the save

**Found by** an independent review of 7143d708.

**How it showed.** A program read `halo(mass: m)` with no declaration. `halo` was replaced by a relation with `log_mass` in that place, and the refresh took one for the other. A declared
relation that was loaded after the save was ignored. Both refreshes exited with 0.

**Cause.** A recipe keeps the linked text, whose last section declares the stored relations, and the refresh ran that text as it was.

**Fix.** `RecipeRun` cuts the section off and links the text again, against the refresh's snapshot. If the links differ, the former rows are not continued from. This also replaces the renaming
of data sets in the text after a restore. A recipe records the column names that it took, so a result that 0.2.0 refreshed wrongly is stale after the upgrade or a restore.

**A trap.** Linking again would have emptied a result whose declared input had been dropped to free the disks, since a fresh run takes that for empty. Such a recipe is skipped.

**Cost.** A save parses its program once more on the leader, and a refresh twice more.

**Tests.** Python's `test_refresh_inputs.py`, `RecipeLookupsTest` and `OldRecipesUpgradeTest`.
