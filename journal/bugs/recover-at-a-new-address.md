# A node that was recovered at a new address exited

Found by a tester.

**How it showed.** After `recover --coordinators NEW` on a cluster of one node, the node exited with a `NullPointerException` as it began to lead.

**Cause.** The recovery evicts the members of other hosts, which here was every member. The leader then tried to balance the placement over no nodes, before it had admitted itself.

**Fix.** It skips that while no member is live.

**Test.** `RecoverTest.aLoneNodeIsRecoveredAtANewAddress`.
