# One bad bit in a lone coordinator's log lost data from before it

The loss of later decisions was a stated limit. A tester of `7143d708` showed that earlier ones went too. 

**How it showed.** A load and an append were acknowledged, and the leader merged them in the background. One bit then rotted in the entries of that merge. `recover` listed the data set as kept, and the node deleted all 201,000 rows.

**Cause.** The log had one copy. The recovered state named tables that the merge had freed, and did not know the one that it had made.

**Fix.** A lone coordinator mirrors its segments and its snapshot, each second and when it stops (`LogMirror`). A start mends the log from the mirror, and `recover` reads both. So damage to any one file loses nothing, and needs no operator.
One unreadable copy blocks neither. Only `recover` takes the mirror for an unreadable last segment, since it may be a second behind.

Any other log that lacked a merge still lost the relation, as did one that lacked a replacement or a refresh. The leader now writes a data set's entries to a replicated file before it frees replaced tables (`DatasetRecorder`).
After a recovery, nodes delete no unknown file, and report such records. A data set that has lost files is brought forward to its latest record, whole and with its tags (`DatasetSalvage`).
Adopting only the merged table was weighed and not built: it can hold later appends, which the data set's other relations would then lack.

A tester found two faults in the first version. A refresh continued from an adopted save, and kept rows derived from an append that another data set had lost. Work that the log had left unfinished also waited for the replaced tables for good.
Adopted saves are now computed afresh, unfinished refreshes begin again, and queries of the former tables fail (`DatasetSalvageTest`).

**Fixes that would not do.** The first mirror mended only files that still existed, as a tester showed by deleting one. Correcting one bit against the checksum mends only that example. Skipping the bad entry leaves a state that no leader made.

**Three more holes,** which we and a tester of `5ef20a8a` found by reading. `DatasetSalvageTest` showed each.

| hole | fix |
| --- | --- |
| The replaced tables were freed if the disks refused the record, and after two minutes in any case. | They stay until the record is synced. Only a drop of their relation frees them sooner. |
| A data set that changed before its record's holders returned was left alone. The search also ended once the log's own members were up, though a later member may hold the record. | The search lasts while any relation lacks its files. Its data set takes no additions meanwhile (`UnfoundData`). A drop is allowed, and the record is then adopted without what was dropped. |
| A record that could not be read was forgotten until a node's report changed. | It is read again every two seconds. |

Merging the record with appends made since the recovery was weighed and not built. The record may hold a replacement with other columns, or tombstones, so the merged relation would be a guess.

**What remains.** A decision is lost if every copy of it is.

**Cost.** A lone coordinator's log takes twice the space, which counts towards `--disk`. Each merge or replacement writes one more small file, and on full disks frees nothing until that fits. After a recovery, clients can wait up to 15 seconds longer.
While a recovered relation lacks its files, as one does that was dropped after the log's end, its data set refuses additions and no file of the former cluster is deleted. Dropping the relation ends both.

**Test.** `DatasetSalvageTest`, `LogRecoveryTest.theOnlyCoordinatorMendsAnyOneFileFromItsMirror` and `oneUnreadableCopyOfALoneLogHidesNothing`, and `RecoverTest.aRelationOutlivesALogThatLacksTheReplacementOfItsFiles`.
