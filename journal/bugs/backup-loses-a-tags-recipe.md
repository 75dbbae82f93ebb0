# Removing a tag failed a backup at its commit

**Found by** a tester of abf34d95, who left it as a lead.

**How it showed.** Only a tag still had some recipe. It was removed during a backup, whose commit then said that a saved relation had been dropped or replaced.

**Cause.** A backup's pin keeps tables, but recipes were fetched from the catalogue only at the commit.

**Fix.** The first step writes the recipes, and the commit only those that are missing. A repeat of the first step accepts them in its folder.

**Test.** `test_a_backup_keeps_the_recipe_of_a_tag_that_is_removed`.
