# If every disk that holds a decision is rolled back, it is forgotten

**How it showed.** Two of three coordinators commit a load while the third is away, and both are then put back on old disks. The
cluster started without the load, and said nothing. So did a lone coordinator on an old disk.

**Cause.** No copy of the decision is left. If the third coordinator does have it, it wins the election and nothing is lost, since
a restart needs all three votes.

**Fix.** None can bring the decision back, and this is more than the loss of one machine. But the loss is no longer silent. The leader that
acknowledged the load has [recorded that outside its folder](old-coordinators.md), so the cluster serves nobody and deletes nothing until the right
disks return, or the operator [gives the decision up](../../docs/operations/repair.md#a-wrong-folder).

**Test.** `WrongStartTest` has the refusal, for one coordinator and for three. `CoordinatorLimitsTest.aDecisionSurvivesTheRollbackOfBothItsCopies` asks for the decision itself, and is expected to fail.
`aDecisionThatTheThirdHasSurvivesTwoRollbacks` passes.

**Since then.** The operator gives the decision up with [`accrete recover`](../decisions/init-and-recover.md).
