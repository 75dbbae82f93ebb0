# A few failed opens destroyed the log

**How it showed.** Under "Disk quota exceeded" the sixth try ran out of direct memory. That counted as damage, so the log was set
aside, and the next try set an empty log aside in its place.

**Cause.** Each failed open leaked Ratis's 16 MiB buffer, through a thread that it left running. Every failure that was not on a
short list counted as damage, and there was one place for damaged logs.

**Fix.** No failure of Ratis counts as damage any more: only `LogRecovery` decides that. Damaged logs get numbered folders, which
only the operator deletes. The thread is ended after a failed open.

**Test.** `LogDurabilityTest.aLogThatFailsToOpenGivesItsBufferBack`, and
`LogRecoveryTest.aDamagedLogNeverTakesThePlaceOfAnEarlierOne`.
