# If every disk that holds a decision is rolled back, it is forgotten

**How it showed.** Two of three coordinators commit a load while the third is away, and both are then put back on old disks. The
cluster starts without the load. So does a lone coordinator on an old disk.

**Cause.** No copy of the decision is left. If the third coordinator does have it, it wins the election and nothing is lost, since
a restart needs all three votes.

**Fix.** None can bring the decision back, and this is more than the loss of one machine. What can be done is to notice: a node
that has seen later decisions [says so](../docs/operations.md#a-wrong-folder), and deletes nothing.

**Test.** `CoordinatorLimitsTest.aDecisionSurvivesTheRollbackOfBothItsCopies` is expected to fail.
`aDecisionThatTheThirdHasSurvivesTwoRollbacks` passes.
