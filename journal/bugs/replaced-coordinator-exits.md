# A replaced coordinator exited when it returned

**How it showed.** It logged "SegmentedRaftLog is expected to be opened but it is CLOSED", and exited with code 70.

**Cause.** The leader tells Ratis that it is no longer a member, and Ratis closes itself. The monitor then read the closed log,
and its unchecked exception counted as a defect.

**Fix.** Such an exception now counts as a failed log, which is opened again or left to rest. It costs nothing.

**Test.** `LogRecoveryTest.anElectionThatCannotBeWrittenDownIsHeldLater` raises an unchecked exception in the same place. The race
itself has no deterministic test.
