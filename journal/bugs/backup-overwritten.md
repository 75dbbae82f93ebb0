# An analyst overwrote another's finished backup

**How it showed.** She began a backup in `monday/incomplete-x`, and then ran attempt `x`'s tasks and its commit in `monday`. A
restore gave her rows.

**Cause.** A backup could begin inside another. Anything with the marker's name passed for the marker, the marker named no owner,
and files were renamed over whatever had their names.

**Fix.** No backup begins below a marker or a manifest. The marker is a regular file whose name includes the analyst's. Nothing is
written beside a manifest, and no file is replaced: a repeated task must give the same bytes. The cost is that backups can no
longer be nested.

**Test.** `BackupFolderTest`: `noBackupBeginsInsideAnother`, `aFinishedBackupIsNotWrittenEvenWithAMarker`,
`anAttemptBelongsToItsAnalyst` and `eachStepMayBeRepeatedButNoFileIsReplaced`.
