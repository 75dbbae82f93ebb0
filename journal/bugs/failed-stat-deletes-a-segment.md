# One failed `stat` deleted the newest entries of a log

**How it showed.** An I/O error was injected while Ratis opened the log. A lone coordinator lost its whole log, and never led again.

**Cause.** Ratis asks `File.length()`, which gives 0 for any error, and deletes an open segment of that size.

**Fix.** The segment has a second name while Ratis opens the log. If Ratis finds fewer entries than `LogRecovery` did, the open
fails, and the next try puts the file back. It costs a link and a sync at each start.

**Test.** `LogDurabilityTest.aSegmentThatRatisDeletesWhileItOpensTheLogIsPutBack`.
