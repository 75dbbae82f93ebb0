# A node that kept pausing was never evicted

**How it showed.** One node's pauses grew to 4 s, with 0.1 s between them. A query of 5 s had not ended after 71 s.

**Cause.** Its own late answers raised the failure timeout above its pauses.

**Fix.** A node that has been silent for three quarters of the time, and for six timeouts in all, is evicted at its next pause, unless many
others are late too (`StutterDetector`). It waits longer each time before it may join again.

**Test.** `FailureDetectorTest.aNodeWhosePausesGrowWithItsTimeoutIsLost`.
