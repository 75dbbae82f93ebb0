# An endless large query holds up other analysts' large queries

**How it showed.** A large query that does not fit beside an older one waits for that one to end. If it never does, the wait lasts until its time limit, which is 24 hours unless the operator has lowered it.

**Cause.** `SpaceManager` never makes the oldest query yield, so that some query always ends.

**Fix.** None was tried. A query that yields drops all its work, and nothing tells an endless query from a long one. Taking turns would throw away hours of sound work, unless a stage could be suspended to disk, which needs the space that is short. The operator can cancel the query, or lower `--max-time`.

**Test.** `DiskSharingTest.anEndlessLargeQueryLetsAnotherAnalystsLargeOneRun` is expected to fail.
