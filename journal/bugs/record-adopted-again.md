# Each new leader of a recovered cluster adopted a record again

**Found by** a tester of the fixes to `recover`. It was latent until [every leader could read a record](recover-cannot-read-a-record.md).

**How it showed.** A data set was taken from its record, and one of its relations stayed lost. Another was later rewritten, and most machines were replaced. A restart of the leader then pointed that relation back at its old files, which nothing had kept copied, and deleted its good table.

**Cause.** Only the leader's memory said that a record had been adopted. The next leader read it again, and still saw a lost table.

**Fix.** The adoption logs the record's serial in `LostDecisions`, and only later records count from then on, also after a further recovery. It needs no new field, and costs nothing.

**What remains.** A log of format 8, which no release has had, does not say what was adopted. If a relation is still lost, its record is adopted once more after the upgrade. Drop what is lost first.

**Test.** `DatasetSalvageTest.aRecordIsAdoptedOnlyOnceAlthoughAnotherRelationStaysLost`, which failed without the fix, and `noEarlierRecordIsAdoptedAfterALaterOne`.
