# Reproductions that can no longer set their case up

Independent reviews of `568aeee1` left 47 scripts that show lost data or wrong answers. On `d16884d6`, 36 pass as they are, and eleven end before they reach their case. We adapted a copy of each where we could, and ran it once.

| the script's case | why it ends early | the adapted copy | the project's test |
| --- | --- | --- | --- |
| [A late copy of a request](../bugs/request-without-an-id.md) | Five nodes are now all coordinators, and changes need versions. | It passes with seven nodes and versions. | `HeldUpRequestsTest` |
| [A passing read error](../bugs/passing-read-error.md) | It too needs two nodes that are not coordinators. | It passes with seven nodes and two copies. | `DamagedFilesTest.aPassingErrorDoesNotCostTheLastCopy` |
| [Unread rot](../bugs/unread-rot.md) | A part has three copies. | It passes with two. | `DamagedFilesTest.aFlippedBitInTheLastCopyIsCorrected` |
| [One bad bit in each copy](../bugs/both-copies-damaged.md) | A part has three copies. | It passes with two. | `DamagedFilesTest.copiesThatAreDamagedInDifferentBlocksMendEachOther` |
| [An election on full disks](../bugs/election-on-a-full-disk.md) | Its mounts are open to all users, so nodes refuse them. | It passes with private mounts. | `LogRecoveryTest.anElectionThatCannotBeWrittenDownIsHeldLater` |
| [A power cut after coordinators were replaced](../bugs/received-snapshot-is-not-synced.md) | Six nodes cannot replace five coordinators. | It passes with eleven nodes. | `LogDurabilityTest` |
| [An abandoned log](../bugs/abandoned-log-is-spliced-in.md) | A cluster does not start from coordinators that were restored by hand. | There is none. | `ReconfigurationTest.aSuccessorDropsItsLogOfAHistoryThatWasGivenUp` |
| [Another query's checkpoints](../bugs/stale-checkpoints.md) | The restored coordinator does not lead alone. | There is none. | `DiskCheckpointsTest.aStageNeverFindsTheStreamsOfAnotherThatHadItsId` |
| [Components over a rebuilt view](../bugs/components-over-a-rebuilt-view.md) | The stage that it waits for does not come. | There is none. | `PlannedComponentsTest.floodsAreNotMixedWhenAnotherQueryRebuildsTheirLinks` |
| [Components with self-loops](../bugs/self-loops-split-components.md) | The query ends before its fault. | There is none. | `StoreRecoveryTest` |
| [A damaged spill](../bugs/damaged-spills.md) | It finds no large spill file. | It found none with more rows, either. | The drill `ROT_IN_SPILLS`, and `MemoryBlockTest` |

The power cut's first adapted run gave eleven nodes only 30 seconds to start, on a machine whose load was over 100, and no node answered. With 150 seconds allowed, they took 16. We kept no logs of the first run.
