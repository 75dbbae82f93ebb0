# A drained node that kept running prevented repartitioning

**How it showed.** Found by the tester of the operator's tools. A cluster kept an unsuitable number of partitions for as long as a drained node's process ran. No answer was affected.

**Cause.** Repartitioning waits for a drain, but took the node's mark for one that is under way, and the mark stays.

**Fix.** It waits only while such a node holds a partition.

**Test.** `RepartitioningTest.aDrainedNodeThatKeepsRunningDelaysNothingAndIsGivenNothing`.
