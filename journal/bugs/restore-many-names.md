# A data set with over 8 MiB of names was backed up, and could not be restored

**How it showed.** Release 0.1.0 built a data set with 15 MiB of column names. After an upgrade its backup succeeded, and the
restore was refused at any `--memory`. That release could not itself make such a backup, since its commit took at most 2 MiB.

**Cause.** The bound on one data set's names, and that on a load's request, were fixed, and lower than what older folders can hold.

**Fix.** The bound follows `--memory` up to 32 MiB, and the error says so. On large nodes an analyst can thus make the coordinators
log a larger entry than before, within the same share.

**Test.** `test_larger_nodes_restore_more_names` in the Python client's `test_backups.py`.
