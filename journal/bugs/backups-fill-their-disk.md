# Any analyst could fill the file system of `--backups`

**How it showed.** By reading, and then on a file system of 4 MiB, where one analyst's backups left no room for another's.

**Cause.** Backups had no quota, and nothing recorded who wrote one.

**Fix.** A manifest now names its analyst, as a marker did. `BackupQuota` adds up an analyst's folders, and refuses to write more
once they take twice what is free. So a lone analyst gets two thirds of the room, give or take the row groups that are being
written. The operator is exempt, and older backups count against nobody. On a file system that is over two thirds full, a node that
writes a backup lists all backups every ten seconds.

**Test.** `test_one_analysts_backups_leave_room_for_anothers` in the Python client's `test_backups.py`.
