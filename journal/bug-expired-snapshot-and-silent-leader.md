# An expired snapshot was served while the leader was slow or silent

**How it showed.** By reading [the check of a snapshot's expiry](bug-newest-snapshot-outlives-its-time.md). A node that had cached a snapshot served it for as long as the leader took over a second to answer.
The rows were the snapshot's own, and marked as partial.

**Cause.** Silence counted as "it still exists", so that an election would make no snapshot unavailable.

**Fix.** An analyst's request now waits for the leader's answer. That costs no availability, since the leader must admit the request anyway. The operator's token needs no leader, so its requests still take silence
for a yes, but only for two minutes after the node fetched the snapshot.

**What is left.** A node that first sees a snapshot late in its life, and then loses the leader, serves it to the operator for up to two minutes too long. The leader's reply does not give the snapshot's age, so the node cannot tell it from a
new one, which must stay readable (`ResultCacheTest.pagesShareOneQuestionAndDoNotNeedALeader`). Sending the age would mend that. It changes the nodes' messages, and was not tried.

**Test.** `ResultCacheTest.anAnalystWaitsForASlowLeader` and `aSnapshotThatIsSurelyTooOldIsNotServedWithoutALeader`. `norIsOneThatThisNodeFirstSawLateInItsLife` is expected to fail.
