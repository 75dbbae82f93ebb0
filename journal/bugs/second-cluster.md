# Founders on empty folders acknowledged loads into a second cluster

**How it showed.** The founders started on empty folders, and acknowledged a load, which was gone when the right folders returned. They did so even while they warned that a worker of the real cluster had called on them. After a first fix they still did so if their credentials were read-only, or if `--coordinators` had changed.

**Cause.** A founder with an empty folder founded a cluster, and a node of another cluster was only ever kept out. The first fix recorded the cluster's id, but only warned if it could not, and tied the record to the list of founders.

**Fix.** A founder keeps a record beside the credentials (`CoordinatorRecord`), and on an empty folder acts as a member that has lost its disk. The record holds for one address and folder, so Slurm jobs can share credentials. A founder that cannot read or write there founds nothing, though it may still join. If the records are deleted, a node of the real cluster still [stops all clients](old-coordinators.md): if the new cluster has no data sets, or if the node has never been a member and remembers coordinators at the same addresses. The cost is that a new cluster needs writable credentials, and that starting afresh in the same place takes one more step. The node's messages say so.

What is left cannot be fixed. Founders with no folder, no record and nobody to contradict them have the bytes and the command line of a first start, which must succeed. A flag or a command for founding would only be one more record, which the script that made the first cluster would supply again.

**Test.** `CoordinatorRecordTest`, `WrongStartTest.aFounderThatCannotKeepARecordFoundsNothingButStillServesItsCluster`, `CoordinatorsTest.foundersOnEmptyFoldersFoundNothingThoughNoOtherNodeRuns`, and the fault runner's wrong start. Without the records: `WrongFolderTest.norDoFoundersAtTheAddressesOfAnotherClustersCoordinators` and `norFoundersThatHaveNoDataYet`, while `foundersThatNobodyContradicts` is expected to fail.

**Fixed since.** "Cannot be fixed" was wrong. A command for founding is more than a record if it [also draws the secret](../decisions/init-and-recover.md). No node founds a cluster now, and `WrongStartTest.foundersThatNobodyContradicts` passes.
