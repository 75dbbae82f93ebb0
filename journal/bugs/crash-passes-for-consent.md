# A crash at a start could pass for the operator's consent to a restore

**How it showed.** By reading, and then in the order in which a start makes its files. A coordinator starts on [a backup that lacks `last-seen`](backup-without-last-seen.md),
and dies a moment later. At its next start it would have given up its record, and served the old history.

**Cause.** The start copies the record into the folder. It made `position.*` first, and `last-seen` one sync later. In between, the folder looked just as it does
when the operator has deleted that file.

**Fix.** Where `last-seen` is missing, it is written and synced before the marker. That costs one more write in the life of a folder.

**Test.** `CoordinatorRecordTest.norDoesACrashWhileTheRecordIsCopiedIntoIt`.
