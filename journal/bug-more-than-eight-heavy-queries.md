# More than eight heavy queries ran at once

**How it showed.** Eleven recursions were submitted together to three nodes of one thread each. All eleven ran, and none was queued.

**Cause.** A query that proves heavy went back to the queue only in the first ten seconds of its stage. On a busy cluster, four million rows take longer than that.

**Fix.** A stage of any age goes back if it has handled under eight million rows. That work is repeated, however long it took. Still open: a stage that a snapshot has shown, or that has met
a fault, is never given up, since that would break promises 5 and 4. Nor is a long one that jumps from under four million rows to over eight. They would have to be suspended, which was not tried.

**Test.** `QueryingTest.recursionsThatProveHeavySlowlyWaitTheirTurnToo`. `recursionsThatWereShownWhileSmallWaitTheirTurnToo` is expected to fail.
