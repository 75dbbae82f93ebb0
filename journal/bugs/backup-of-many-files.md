# A backup of many files could not be committed

**How it showed.** All the files were written, and then the commit failed with "this request may take 2 MiB". That took about
18,000 files.

**Cause.** The commit lists every file, and had the limits of an ordinary request: 2 MiB, and 250,000 JSON tokens. A task that
lists many parts had the first limit too.

**Fix.** Only the heap bounds these requests now. A commit reserves about 2 KB for each file.

**Test.** `test_a_commit_may_list_very_many_files` in the Python client's `test_backups.py`.
