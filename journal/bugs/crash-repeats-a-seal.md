# A crash repeats all of a long seal

**Open.** Found by a tester of `7143d708`, on real processes.

**How it shows.** Standard deviations are worked out while sealing, at about 6 microseconds a group. A node that was killed 72 seconds into that cost 73 seconds, and one killed after 150 cost 151. The answers were right.

**Cause.** Nothing saves a seal's progress. The leader hears of a partition's parts only when every partition has sealed all of its stores, so a new owner builds them all again (`SealJob.ofFinal`).

**No fix has been tried.** Waves could report each part as it becomes durable, and the next epoch's orders could leave those out, as they do for a rebuild. That is sound only where the fixpoint is unique, and storage
must keep the lost node's uncommitted parts. One store that takes over a minute would also need its part written in pieces.

**Test.** `UnsavedWorkTest.aCrashKeepsThePartsThatWereSealed` is an expected failure.
