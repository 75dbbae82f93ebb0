# A lost node lowered the number of copies

**Found by** a tester of 7143d708.

**How it showed.** One node of seven had `--copies 3`, and the rest 2. Once it was lost, the others deleted their third copies, and the status
was not degraded. Two more lost hosts then lost a relation.

**Cause.** The status took the largest `--copies` among the live nodes, and the placement among those that may hold partitions.

**Fix.** Both take it among all nodes that are up or expected back.

**Cost.** To lower the number, an operator must restart or drain each node that asks for more, even one that is down.

**Test.** `ReplicationTest.theLossOfTheNodeThatAsksForMostCopiesDoesNotLowerThem`.
