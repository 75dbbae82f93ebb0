# A node that had been away for 256 terms was let in unchecked

**How it showed.** By reading. Coordinators that had gone on from old folders for 256 terms admitted a node of the history that they lacked, and it deleted that history's files.

**Cause.** `ClusterHistory` lists only its latest terms, and took any position before them for its own.

**Fix.** Such a node now stays out and deletes nothing, and the status says why. It stops no client, since its position shows nothing either way. The cost is that the operator must let in a node that has only been away for long. To make that rare, the history lists 1,024 terms, which take about 20 KiB.

**Test.** `WrongFolderTest.soDoesOneThatWasAwayForAllOfThem`.
