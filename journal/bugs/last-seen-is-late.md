# A load could be acknowledged before any node had recorded seeing it

**How it showed.** By reading. If every node was killed just after a load, and the coordinators were put back by a tenth of a second, nobody objected, and the load's files were deleted.

**Cause.** `last-seen` is written in the background, ten times a second. A change that no worker is told of did not move it at all.

**Fix.** A change to a data set, a limit or a token always moves the nodes' position, and replies wait until the leader has synced [its record](old-coordinators.md) of that. So does a new leader's first reply, since it may repeat an acknowledgement. Decisions do not wait.
The cost is one rename and one sync for each such change. The credentials may be on a network file system, so a reply waits five seconds at most, and not at all if the record cannot be written, which the node logs. A worker's `last-seen` is still late, but an acknowledgement no longer rests on it.

**Test.** `WrongFolderTest.aLoadIsAcknowledgedOnlyOnceTheLeaderHasRecordedIt`, and `CoordinatorRecordTest.aSyncLeavesTheRecordAndThePathToItDurable`.
