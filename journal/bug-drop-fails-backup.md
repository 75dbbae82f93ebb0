# Dropping a relation fails a backup that is under way

**How it showed.** A data set was dropped after its backup had begun. The backup failed, and said why.

**Cause.** A backup is not in the coordinators' state, so nothing keeps its parts.

**Fix.** None was tried. It needs a lease on the tables in the replicated state, with an expiry for backups that are abandoned.

**Test.** `test_a_backup_outlives_a_drop` in the Python client's `test_backups.py`, which is expected to fail.
