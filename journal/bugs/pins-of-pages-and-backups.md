# Readers of pages lost their pins, and refused backups kept theirs

**Found by** an independent review of 7143d708, by reading.

**How it showed.** With 4,096 pins in the catalogue, a new reader of pages silently got none, and was told after the next merge that the relation had changed. A backup whose task or commit was refused kept replaced segments on the disks for half an hour or more.

**Cause.** The count was the only bound on pins. Only a backup's first step freed its pin on a refusal.

**Fix.** The sweep removes the pins of pages whose rows have changed, which no reader can ask for. What is left is in proportion to the data sets, which have a budget, so the count went. Any final refusal of a backup's step frees its pin.

**Test.** `RewritingTest` (`aReaderOfPagesIsProtectedHoweverManyPinsOthersHold` and `thePinOfPagesGoesOnceTheirRowsHaveChanged`), and `BackupRoutesTest.aFinalRefusalFreesWhatTheBackupHeld`.
