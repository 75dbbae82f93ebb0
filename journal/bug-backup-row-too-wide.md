# A row with more than 8 MiB of symbols cannot be backed up

**How it showed.** A row of nine symbols of 1 MB each was loaded. Its backup failed with "a row of more than 8 MiB cannot be
fetched". Nothing is lost.

**Cause.** A backup reads rows as a fetch does, within a reservation of fixed size.

**Fix.** None was tried. Both the backup's task and the restore's would have to reserve room for the largest row, which is not
known in advance.

**Test.** `test_a_row_of_nine_long_symbols_is_backed_up` in the Python client's `test_backups.py`, which is expected to fail.
