# `run_1.halo` read another data set than `run_1`

**Found by** a tester of 7143d708.

**How it showed.** A query had the tag `box@paper` and the data set `box_paper`. `box_paper.halo` gave the rows of whichever was named first.

**Cause.** A program spells `-`, `.` and `@` in a data set's name as `_`, and the linker took the first data set that fitted.

**Fix.** A data set of exactly that name is the one that is meant. Otherwise two that fit, and both have the relation, are an error.

**Test.** `LinkerTest.aPrefixMeansTheDataSetOfThatVeryNameOrElseTheOnlyOneLikeIt`.
