# Each new leader of a recovered cluster adopted a record again

**Found by** a tester of the fixes to `recover`. It was latent until [every leader could read a record](recover-cannot-read-a-record.md).

**How it showed.** A data set was taken from its record, and one of its relations stayed lost. Another was later rewritten, and most machines were replaced. A restart of the leader then pointed that relation back at its old files, which nothing had kept copied, and deleted its good table.

**Cause.** Only the leader's memory said that a record had been adopted. The next leader read it again, and still saw a lost table.

**Fix.** The adoption logs the record's serial in `LostDecisions`, and only later records count from then on, also after a further recovery. It needs no new field, and costs nothing.

**That was not the whole cause.** A log of format 8 does not say what was adopted, so its record was adopted once more after the upgrade. And in any format, a relation that was rewritten *before* the record was found went back to its old files too.
Adoption asked only whether the data set had a lost table, and then took everything. Now (`FoundRecord`):

- A record is adopted only if it replaces a lost table. One that was adopted before replaces none.
- A record is passed over if the data set has gained rows or tags since the record's own version.
- A relation that has the record's rows in later tables keeps those tables.

Versions and ids of tables only rise, so none of this needs a stored field, or a conversion of format 8.

**Test.** `DatasetSalvageTest.aRecordIsAdoptedOnlyOnceAlthoughAnotherRelationStaysLost`, in both formats, and `noEarlierRecordIsAdoptedAfterALaterOne`. In `OutdatedSalvageTest`, `aLogOfFormat8GoesBackToNoRecordWithOlderRows` and
`aRelationThatWasRewrittenBeforeTheRecordWasFoundKeepsItsFiles`. The later ones failed without the second fix. They test the leader, with nodes that are played.
