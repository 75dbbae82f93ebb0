# Coordinators on wrong folders served clients before a slow node could object

**How it showed.** In a fault run on busy cores, founders on empty folders told clients that their queries were unknown and that there were no data sets. The one running node of the real cluster objected 0.2 s later.

**Cause.** A leader that had just started listened for a fixed 0.8 s, whether or not the nodes that asked to join had answered its probes.

**Fix.** Such founders now [found nothing](second-cluster.md). For old folders, and founders without their records, the `ListeningPeriod` also lasts until every node that has asked to join has said what its folder holds. If one asks and then dies, clients wait for four failure timeouts (6 s). A node that does not even ask in the first 0.8 s counts as not running.

**Test.** `WrongFolderTest.foundersWaitForANodeThatHasAskedToJoinAndIsSlowToAnswer` and `butNotForEver`.
