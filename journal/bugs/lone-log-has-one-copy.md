# One bad bit in a lone coordinator's log lost data from before it

The loss of later decisions was a stated limit. A tester of `7143d708` showed that earlier ones went too. **It is fixed in part.**

**How it showed.** A load and an append were acknowledged, and the leader merged them in the background. One bit then rotted in the entries of that merge. `recover` listed the data set as kept, and the node deleted all 201,000 rows.

**Cause.** The log had one copy. The recovered state named tables that the merge had freed, and did not know the one that it had made.

**Fix.** A lone coordinator mirrors its segments and its snapshot, each second and when it stops (`LogMirror`). A start mends the log from the mirror, and `recover` reads both. So damage to any one file loses nothing, and needs no operator.
`recover` now also says that a rewritten relation is lost with the decisions after a log's end.

**Fixes that would not do.** The first mirror mended only files that still existed, as a tester showed by deleting one. Correcting one bit against the checksum mends only that example. Skipping the bad entry leaves a state that no leader made.

**What stays open.** A file whose reads fail is waited for, and not mended until the operator moves it away. An entry is still lost if it is damaged in both copies, or in the only one within a second of a crash. Any recovery from a log that lacks a merge still loses that relation, although its rows are on the disks.
Keeping them would take tables that say what they replace.

**Cost.** A lone coordinator's log takes twice the space, which counts towards `--disk`.

**Test.** `LogRecoveryTest.theOnlyCoordinatorMendsAnyOneFileFromItsMirror`.
