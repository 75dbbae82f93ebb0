# An expired snapshot was served while the leader was slow or silent

**How it showed.** By reading [the check of a snapshot's expiry](newest-snapshot-outlives-its-time.md). A node that had cached a snapshot served it for as long as the leader took over a second to answer.
The rows were the snapshot's own, and marked as partial.

**Cause.** Silence counted as "it still exists", so that an election would make no snapshot unavailable.

**Fix.** An analyst's request now waits for the leader's answer. That costs no availability, since the leader must admit the request anyway. The operator's token needs no leader, so its requests still take silence
for a yes, but only until the snapshot is two minutes old. A first fix counted those from when the node fetched it, which could be late in its life. The leader's reply now gives the age, so the nodes' messages have changed.

The operator's token can now [be revoked](tokens-that-outlive-a-revocation.md), so it needs a leader too, and that exception has gone.

**Test.** `ResultCacheTest.aReaderWaitsForASlowLeader` and `aSnapshotIsNotServedWithoutALeader`.
