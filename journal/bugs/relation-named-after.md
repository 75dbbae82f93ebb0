# A relation called `after` made a query run for ever

**How it showed.** The index of "join of after and member" was built again and again.

**Cause.** An index of appended rows has " after " in its name, and was told from a whole index by that. A view's name has
its inputs' names in it.

**Fix.** Only the part of the name after the slash is looked at, which no program can write. It costs nothing.

**Test.** `PlannedIndexesTest.aRelationMayHaveANameThatIndexesUse`.
