# A few ambushed seeds miss the deadline

**How it showed.** About one in a thousand has a query that is still running three minutes after the last fault.

**Cause.** The queries are [slow and not stuck](runs-of-crashes.md#still-open): their plans do far more work than they need.

**Fix.** No fix was tried. They need new optimiser passes, and nothing in recovery.

**Test.** `SlowSeedsTest` is expected to fail.
