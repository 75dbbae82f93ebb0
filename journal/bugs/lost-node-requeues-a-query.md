# The loss of a node sent a query back to the queue

**How it showed.** Two large queries ran side by side. One worker was killed, and the younger lost all its stages.

**Cause.** Their state was compared with the memory of the live nodes only. The copies that replace a lost node's could make the disks look
short in the same way.

**Fix.** The memory of nodes that are away counts too, so the stages spill. While a node is away, a query yields its disk only once a write is refused,
and for the first 30 s no query yields or fails for space. A node that is gone for good counts until it is drained.

**Test.** `SharingTest.theLossOfANodeMakesNoQueryYield` and `DiskSharingTest.disksThatFillWhileANodeIsBrieflyAwayFailNoQuery`.
