# A worker with an empty folder vouched for old coordinators

**How it showed.** After a restart of everything, [the coordinators wait for one worker](old-coordinators.md), in case their machines were restored whole. A known worker that returned with an empty folder ended that wait, so the coordinators served before any node could contradict them. It was found by reading, and then shown on the leader alone.

**Cause.** Any member that was not a coordinator counted as a witness, whatever its folder held. There were three relatives. The wait was recorded under one worker's name, and ended when that node was let in. A newcomer took the coordinators' own state, and vouched for it at the next probe. And a newcomer could replace a coordinator, which then returned as a worker, with its restored folder.

**Fix.** A witness must have a folder of this cluster, and must either object, or have been in the cluster before the restart. The wait records the version at which it began, and a probe's reply gives the first version that its process knew. No coordinator is replaced during the wait. The cost is availability: if every worker's folder is lost, the operator must end the wait with `cluster drain`. The nodes' protocol has changed, and the log has a new field that older builds ignore.

A crash could still get round that. The emptied worker named its cluster in its folder first, and wrote its position a moment later. If it died in between, it returned at version 0, which passes for an old member's. The first position is now written before the name, which costs one more write in the life of a folder.

**Test.** `LastSeenTest.aNewFolderSaysWhenItJoinedBeforeItNamesItsCluster`, and `WrongFolderTest.aWorkerWhoseFolderWasEmptiedVouchesForNothing` and the two after it. `aWorkerThatIsNotYetEvictedVouchesForNothing` used to end its wait with an empty folder, and now gives that worker its folder.
