# What a crash repeated was counted against the query

**Found by** testers of `7143d708`, on real processes.

**How it showed.** A join had a quota of 1.3 times its need. One crash failed it with "relation r grew to 4001381 rows", though `r` has three million. Another join, which ran once without a fault, was given up
near its end after a crash, and planned again.

**Cause.** After a rewind, rows that pass an exchange go to every partition again. A store that only collects its rows keeps the repeats until it is sealed, and the quota counted them. `ExplosionReview` likewise
took repeated joins for an explosion. A handover rewinds too.

**Fix.** The leader notes in which generation such rows came, and leaves those that a rewind undid out of the quota (`RepeatedRows`). It treats spilled stores alike. `RepeatedJoins` starts the review's count again after a
rewind to the start, and pauses it while any other rewind is redone. No message changes.

The first fix of the review passed its test, and failed on real processes. It counted from the figures with which the epoch began, which lack what the survivors joined after the last complete wave.
It now counts from the first figures that are gathered in the new epoch.

Multiplying the limits by the number of rewinds was rejected, since a few handovers would lift them. Removing the repeats themselves would mean merging runs that the backups hold too.

**Under a new leader** both counts were at first lost, as their author noted. The quota then left out every row that had been collected, and joins that earlier rewinds had repeated counted again.
Waves now carry the quota's count to every node. A new leader starts the count of joins again if the stage has been rewound before, which can put off the review of a real explosion.

**Tests.** `QuotaAfterFaultsTest` and `ExplosionReviewTest`. Both also require that the limit still holds after the fault.

**Cost.** Both figures are estimates. Rows that a rewind undid but that are not sent again stay uncounted. So after a fault a stage
may hold more than its quota, by at most one quota for each fault.
