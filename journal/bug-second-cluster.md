# Founders on empty folders acknowledged loads into a second cluster

**How it showed.** The founders started on empty folders, and a running worker of the real cluster called on them. They warned of it, and acknowledged a load, which was gone when the right folders returned.

**Cause.** A founder with an empty folder founds a cluster, and a node of another cluster was only ever kept out.

**Fix.** Such a node now [stops all clients](bug-old-coordinators.md) if the cluster has no data sets, or if the node has never been a member and remembers coordinators at the same addresses. Any other stranger stops nobody. Founders that no node contradicts still cannot be told from a new cluster. Only founding on an explicit command would close that, and every way of deploying would have to change, so it was not tried. Nor can founders that are contradicted late: they listen for under a second, and in [one run](checks-on-one-machine.md) a busy node objected 0.2 s after they had begun to answer.

**Test.** `WrongFolderTest.norDoFoundersAtTheAddressesOfAnotherClustersCoordinators` and `norFoundersThatHaveNoDataYet`. `foundersThatNobodyContradicts` is expected to fail. The fault runner no longer keeps its clients away from a wrong start.
