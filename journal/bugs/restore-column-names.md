# A backup could not be restored because of a column's name

**How it showed.** A relation with a column called `Pos.x`, `1` or `@x` was backed up. Its restore failed, and mostly called the
backup damaged.

**Cause.** A restore found columns as an `.input` does, where a number is a position and `@` marks a computed column. The Parquet
library took a dot for a path. Nearby, a relation's name could be too long for a file's.

**Fix.** A restore takes columns by position, which also works for existing backups. The Parquet reader no longer gives names to
the library. A long relation name is shortened with a hash.

**Test.** `BackupFolderTest.columnsOfAnyNamesAreRestored` and `aRelationsNameMayBeLongerThanAFiles`.
