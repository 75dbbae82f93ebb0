# Five seconds of silence undid a drain

**How it showed.** Two drained workers paused, came back as ordinary members, and were given both copies of some partitions. They
were then switched off.

**Cause.** Evicting a drained node removed its member, and with it the mark.

**Fix.** The member stays, marked as retired, and is left out of the status. Only the operator undoes a drain, so a new machine at
that address starts drained. Each retired node costs one small entry for good.

**Test.** `CoordinatorReplacementTest.aDrainedNodeThatLeavesAndReturnsIsDrainedUntilTheOperatorUndoesIt`.
