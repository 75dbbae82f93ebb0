# An absent `upid` was read from `PID`

**How it showed.** Found by an independent review of 7143d708. A subhalo of a subhalo got its parent as its top-level host.

**Cause.** Any synonym of a plain name found any other.

**Fix.** Only plain names stand for others. Deleting every other match broke `snap_num` for `Snap_idx`, which is one column under two names, so that pair stays, and so do the two
spellings of `descendantIndex`. A name that is like several columns is always an error.

A tester missed Rockstar's `num_p` for `Np`, which is such a pair too, so it was put back.

**Test.** `DoubtfulTextTest.onlyPlainNamesStandForOthers`.
