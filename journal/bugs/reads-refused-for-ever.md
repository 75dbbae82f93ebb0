# A fetch of rows that no live node had never ended

**Found by** the run of CI that [lost an answer](writers-shared-one-open-table.md). Its client had waited for over an hour, and printed nothing.

**Cause.** A node searches for a missing part for a few seconds before it refuses the read. Meanwhile it answers the client's probes, and each probe renews the client's patience, since costly work may take any time. The client then asked the next node.

**Fix.** A read is given up at the third refusal that comes later than the client's patience after the first. The error has each node's reason. A request under way is never cut short, and changes are not affected.

**Tests.** `HedgedCallTest.givesUpAReadThatALiveNodeKeepsRefusingSlowly`, and `test_a_read_that_is_always_refused_slowly_is_given_up` for Python. Both hung without the fix.
