# `.only` dropped checks of the data that was read

Found by the tester of the engine's answers. The missing snapshot was found by reading the code, by a developer.

**How it showed.** `main-branch` beside `ex-situ`, with `.only main_branch`, completed over a repeated id, with a stranger on the
main branch. A `-trees` program with `.only halo` lost its check for a missing snapshot.

**Cause.** If one rule of a relation read an input that was not needed, every check above that relation was dropped. `ex-situ` adds
such a rule to `visited`. The check for snapshots reads `scale`, on which `halo` did not depend.

**Fix.** `UnneededInputs` drops rules, and a check only when none of its rules is left. A rule goes if it negates or aggregates a relation
that may lack rows, reads a merged column of one, or reads one that is now empty. What remains derives only rows that the whole
program would, so no check fails falsely. `halo` now depends on `scale`, and `tree_main_progenitor` on `halo`.

The test exempted `sublink-trees` with `.only descendant`, which so still ended every tree at a snapshot without particles. That output now depends on `catalogue`, and the exemption is gone.
A tester of abf34d95 found the same in `gadget4-trees` and `overlap-trees`, where `descendant` is no output, so that the test had not tried it. It now depends on `scale` and `catalogue` there too.

**Cost.** A query with `.only` runs more checks. With a `-trees` program it needs `scale` and `catalogue`.

**Test.** `LinkerTest.choosingOutputsKeepsThePartOfACheckThatNeedsNoOtherInput` and
`LibraryByReferenceTest.choosingAnOutputKeepsItsProgramsChecks`, which tries the outputs of every library program, with `soDoesChoosingTheDescendantsOfATreeProgram`.
