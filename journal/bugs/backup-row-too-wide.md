# A row with more than 8 MiB of symbols could not be backed up

**How it showed.** A row of nine symbols of 1 MB each was loaded. Its backup failed with "a row of more than 8 MiB cannot be
fetched". Nothing was lost.

**Cause.** A backup read rows as a fetch does, within a reservation of fixed size.

**Fix.** A task that meets such a row reserves a quarter more heap and tries again, until the row fits (`PartRowReader.readWhole`).
A restore reserves room for it too. A row of more than about a fortieth of `--memory` needs larger nodes, and the error says so.

**Test.** `test_a_row_of_nine_long_symbols_is_backed_up` in the Python client's `test_backups.py`, which also restores it.
