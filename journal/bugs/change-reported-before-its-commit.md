# A change of coordinators was reported before it was committed

**How it showed.** On a busy machine `GrowthTest.oneGrowsToFiveAndShrinksToThreeOfWhichItIsNone` found no leader for 90 seconds. It had waited until the leader no longer listed two dead
coordinators, and then stopped one of the remaining three.

**Cause.** Raft uses a configuration as soon as it is appended, and `ElectionMonitor.voters` reported it as soon. If the leader was stopped before the last entry of a change had left it, the other two
still had the joint configuration, and needed three of the old four. The cluster then waits, and loses nothing. But a drain or the status could tell the operator that it was safe to stop a machine a few milliseconds too early.
The failed run left no log, so this cause comes from reading. The new test shows that the window was there.

**Fix.** A leader goes on reporting the old group until the new one is committed. The failing test is unchanged.

**Test.** `GrowthTest.aChangeIsNotReportedBeforeItsLastEntryIsCommitted`, which holds the last entry back, and failed before the fix.
