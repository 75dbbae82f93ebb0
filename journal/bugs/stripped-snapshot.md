# A stripped snapshot was loaded with its order unchecked

**How it showed.** A snapshot without `Coordinates`, beside a catalogue without usable `SubhaloIDMostbound`, was cut into haloes
[in whatever order it was](unordered-snapshot.md). So was a download of one type's ids, if every subhalo had particles of another type.

**Cause.** Both checks passed when they had nothing to look at. The check of positions also looked only at the commonest type, which in a zoom may be in no group.

**Fix.** The order must now be shown. A most bound particle at the very start of its subhalo counts even if a type is missing, and positions are tried type by type. If nothing shows
it, and either header has the `Git_commit` that GADGET-4 and AREPO write, the load is refused: the documents promise only their files as they were written. The cost is that
whoever has stripped an ordered snapshot so far must say that it is ordered, by the name `BASE-groupordered`.

**What cannot be checked.** Made-up files, such as the tutorial's, have only ids and lengths, and the documents promise that they load. Each order of their ids is a valid input with
other haloes, so no reader can call one wrong. Real files whose headers were rewritten without `Git_commit` cannot be told from them.
That breaks no promise (P100, P102). 0.1.0's guide promises to read the codes' files "as they were written", and a file that has lost both its positions and part of its header is not one. Nor is a wrong order among the errors that it lists.

**Later.** The exception for files without `Git_commit` was a mistake: it let any converted or rewritten snapshot through unchecked, for the sake of the tutorial.
The tutorial's files now have `SubhaloIDMostbound`, and every snapshot whose order cannot be shown is refused.

**Test.** `SimulationTest.aStrippedSnapshotIsReadOnlyIfItsNameSaysThatItIsOrdered` and `mostBoundParticlesShowTheOrderOfADownloadThatLacksAType`. A real GADGET-4 run loaded
without either one of the two datasets, and was refused without both.
