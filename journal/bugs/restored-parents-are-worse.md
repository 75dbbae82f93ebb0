# A crash in components slowed the later stages, and `lost_seconds` did not say so

**How it showed.** A host of eight simulated nodes was lost in the first stage of components. The query ended 2 to 14 s later than `lost_seconds` said.

**Cause.** The report was right for the stage that met the crash, but the four later stages took 7 to 17 s longer, on an even placement. They did up to 8% more work.
A checkpoint held only each vertex's first parent. Any parent gives the right answer, but the latest gives shallow trees, so the restored partitions sealed a deeper forest.
A smaller cause was that copying for new backups and an uneven placement were charged as the larger of the two, though they slow the same workers.

**Fix.** A vertex is saved whenever its parent changes. A restore applies the change only at the end of that checkpoint, when the pair that connects the two parents has arrived.
Applying it at once gave wrong answers on two seeds of six, and `verification/model/parents.pml` finds why. The two slowdowns are now compounded.
On eight seeds the crash costs 33 to 51 s, where it cost 50 to 54 on four, and the report is too high by 2 s or more.
Without faults, that stage takes 3% longer in the simulator, and the query 1%. We did not time it on real processes. Old checkpoints can still be restored.

**Test.** The drill `HOST_LOST_IN_COMPONENTS_AND_ALL_IS_REPORTED`, `UnionFindStoreTest.aBetterParentIsRestoredButOnlyOnceItsPairHasBeen`,
`RebalancingTest.copyingAndAnUnevenPlacementAreBothCharged` and `RecoveryModelTest`.
