# A backup's entry in its parent folder was not synced

**How it showed.** By reading. A power cut could remove a backup that had been reported complete.

**Cause.** Only the backup's own folder was synced. A repeated commit that found the manifest synced nothing, although the first
try may have died before its sync.

**Fix.** Every commit, repeated or not, removes the marker and syncs each folder up to `--backups`. A folder above the backup that
the node may not read cannot be synced, and is skipped.

**Test.** `BackupFolderTest.eachStepMayBeRepeatedButNoFileIsReplaced` shows that a repeated commit does the last steps.
`theNameOfABackupIsSynced` watches the sync of the parent.
