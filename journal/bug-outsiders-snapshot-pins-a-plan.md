# Another analyst's snapshot keeps a stage on a poor plan

**How it showed.** By reading. Once any analyst has taken a snapshot of a running stage, that stage is not planned again for a hub or
a wrong estimate. The answer is right, but may come much later.

**Cause.** A stage that is planned again cannot merge with its predecessor's snapshots, so it could show no progress without taking
back what was shown.

**Fix.** None was tried. Planning again would let the outsider stop the owner's snapshots in place of slowing her query, and every
analyst is meant to be able to read another's. The owner can cancel the query and submit it again.

**Test.** `QueryingTest.anotherAnalystsSnapshotDoesNotKeepAStageOnItsHub` is expected to fail.
