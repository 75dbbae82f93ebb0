# Any analyst can fill the file system of `--backups`

**How it showed.** By reading. An analyst can back up a data set into any number of new folders.

**Cause.** Backups have no quota. The nodes do not record who wrote one, and do not learn when one is deleted.

**Fix.** None was tried. A quota on the folder, or a file system of its own, confines the harm.

**Test.** `test_one_analysts_backups_leave_room_for_anothers` in the Python client's `test_backups.py`, which is expected to fail.
