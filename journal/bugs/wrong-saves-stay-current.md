# Rows that 0.2.0 had saved wrongly stayed current

**Found by** a tester of 5ef20a8a, and by reading the changelog's remark on tags.

**How it showed.** After an upgrade and an append, a refresh continued from the wrong rows, and saved 100,001 where a fresh run gave 50,001. Without an append the wrong rows were read with no note, in the data set and in its tags.

**Cause.** The upgrade kept each recipe's baseline, and nothing recorded which release had computed a relation.

**Fix.** A recipe of format 6 loses its baseline, at the upgrade or the restore. If its program has a shape that 0.2.0 could answer wrongly (`EarlierFaults`), or is now refused, its outputs are also stale, and so is whatever was saved from them.
They can be read with a note, and the next refresh computes them again. A tag keeps both the rows and the note.

**What is left.** A recipe holds its library program as that was at the save, so the library's new checks need a new save. So do the faults of parameters, prefixes and encodings, which lay before the stored text.

**Cost.** The first refresh of each old save runs afresh. Most programs of those shapes were answered rightly, and are marked all the same.

**Test.** `OldRecipesUpgradeTest`.
