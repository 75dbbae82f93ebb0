# Founders on empty folders acknowledged loads into a second cluster

**How it showed.** The founders started on empty folders, and acknowledged a load, which was gone when the right folders returned. They did so even while they warned that a worker of the real cluster had called on them.

**Cause.** A founder with an empty folder founds a cluster, and a node of another cluster was only ever kept out.

**Fix.** A founder records its cluster's id beside the credentials (`CoordinatorRecord`), and on an empty folder acts as a member that has lost its disk. The record holds for one address, folder and list of founders, so Slurm jobs can share credentials. The cost is that starting afresh in the same place takes one more step, which the node's message gives. If the records are lost or cannot be written, a node of the real cluster still [stops all clients](bug-old-coordinators.md): if the new cluster has no data sets, or if the node has never been a member and remembers coordinators at the same addresses. Founders with no folder, no record and nobody to contradict them cannot be told from a new cluster.

**Test.** `CoordinatorRecordTest`, `CoordinatorsTest.foundersOnEmptyFoldersFoundNothingThoughNoOtherNodeRuns`, and the fault runner's wrong start, which now fails if any cluster answers. Without the records: `WrongFolderTest.norDoFoundersAtTheAddressesOfAnotherClustersCoordinators` and `norFoundersThatHaveNoDataYet`, while `foundersThatNobodyContradicts` is expected to fail.
