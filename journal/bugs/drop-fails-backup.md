# Dropping a relation fails a backup that is under way

**How it showed.** A data set was dropped after its backup had begun. The backup failed, and said why.

**Cause.** A backup is not in the coordinators' state, so nothing keeps its parts.

**Not a bug.** The guide has always promised exactly this (P104). The owner asked for the rows to go, and the backup is never
reported complete, or restored. Keeping the parts would let any analyst stop another's drop from freeing its space, by beginning a
backup.

**Test.** `test_a_drop_fails_a_backup_and_leaves_it_unfinished` in the Python client's `test_backups.py`. It replaces a test that
expected the opposite of the promise.
