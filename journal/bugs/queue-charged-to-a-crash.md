# A query's time in the queue was charged to a crash

**How it showed.** A query had proved heavy and gone back to the queue when a worker was killed. It had lost nothing, but its `lost_seconds` grew for as long as it waited,
and had reached 87 when it next ran. So did a suspended query's, once the worker had returned: 81, against 5 for the running queries.

**Cause.** Every query that has begun is told of a fault, and only a running stage could say that it had got over it. A suspended stage fires nothing, so after a handover it seemed to be redoing
work for as long as it waited.

**Fix.** A query that is refused a place or room has got over its faults, unless it has a lost table or stage to make again. If a leader dies between two of a query's stages and another
query takes its place, that wait is now not charged either. A suspended stage is charged for no handover, and its wait does not count as the cost of one.

**Test.** `QueryingTest.theWaitForAPlaceIsNotChargedToACrash`, `theWaitOfASuspendedStageIsNotChargedToACrash` and `DiskSharingTest.theWaitForMemoryIsNotChargedToACrash`.
