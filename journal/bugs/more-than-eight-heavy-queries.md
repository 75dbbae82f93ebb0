# More than eight heavy queries ran at once

**How it showed.** Eleven recursions were submitted together to three nodes of one thread each. All eleven ran, and none was queued.

**Cause.** A query that proved heavy could wait only by giving up its stage. It did so only in the stage's first ten seconds, and never after a snapshot or a fault, since that would break promises 5 and 4.
A query whose small stages had taken three seconds was also let into a heavy stage without a place.

**Fix.** A stage of any age is given up if it has handled under eight million rows. One that cannot be given up is suspended: it keeps its state and fires nothing, as it does while a checkpoint lags,
and its query shows as `queued`. After a fault it first makes up for what was lost. The log records which stages have a place and which are suspended, so a new leader keeps to that.
A suspended stage still holds its memory. Every heavy stage now needs a place.

**Test.** `QueryingTest.recursionsThatProveHeavySlowlyWaitTheirTurnToo`, `recursionsThatWereShownWhileSmallWaitTheirTurnToo` and `aSuspendedStageMakesUpForACrashAndThenWaitsAgain`; `QueryAdmissionTest`;
and the transcript `suspended-through-a-crash`. The second used to count stages, as if waiting meant having none. It now requires that exactly two queries are queued and suspended, and that no stage is given up.
