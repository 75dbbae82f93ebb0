# `recover --dry-run` changed the folder

Found by an independent review of `7143d708`.

**How it showed.** After a dry run on the stopped cluster of an earlier release, that release refused the folder for good.

**Cause.** The command opened the folder as a node does, which raises its format and changes its permissions. The replay of the log also tidied up after crashes, by moving and deleting Ratis's files.

**Fix.** `DataFolder.inspect` only reads, under a shared lock. The replay reads a displaced snapshot, and a segment that has only its second name, where they lie. A recovery that is refused changes nothing either.
A folder that cannot be listed is now an error, where it passed for one with no marker.

**Tests.** `RecoverTest.aDryRunChangesNoFileOfAnEarlierRelease` and `LogRecoveryTest.aReplayReadsAnInterruptedLogAndChangesNoFile`.
