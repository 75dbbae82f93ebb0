# A large data set was backed up, and its restore passed a limit

**How it showed.** By reading, and then by test. A data set whose names and columns took more than 64 KiB, built by several loads,
could not be restored. Neither could a file with more than 16 GB of symbols, or with thousands of wide row groups.

**Cause.** A restore is one load, and had the limits of one: 64 KiB of names, and 2,047 blocks from one file. A backup cut files
by rows alone, so a footer could outgrow the heap.

**Fix.** A load's relations may take [as much as a data set's](restore-many-names.md). A restore divides all block numbers among its
files. A new backup ends a file at about 32,768 column chunks. An older file with a larger footer needs a node with more
`--memory`, and the error says so.

**Test.** `test_a_data_set_of_many_loads_is_restored_in_one` in the Python client's `test_backups.py`,
`LoadTaskPlannerTest.aBackupsFileMayGiveAnyNumberOfBlocks` and `BackupRoutesTest`. No test restores 16 GB.
