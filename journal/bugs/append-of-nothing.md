# An append added nothing when only the planning node lacked the new snapshots

**How it showed.** By reading [the check of snapshots](planning-node-lacks-a-snapshot.md). Each machine had a copy of a simulation, and the planning node's had no snapshot that the data set lacked.
`load --append --on-nodes` then exited with 0, whatever the other copies held.

**Cause.** A plan with no snapshots had no tasks, so no other node was asked.

**Fix.** Such a plan has eight tasks that only compare. The command and Python send them to `POST /sources/checks`, so no load begins and the data set is untouched. A skipped snapshot's file shows whether the folder is shared.
The cost is eight requests. If the folder holds nothing but links, its own times stand in for that file's, and a link that is added between the plan and the check fails the command once.

**Test.** `OmittedRowsTest.anAppendOfNothingAsksWhetherOtherCopiesHaveMore` and `LoaderTest.anAppendOfNothingFailsIfAnotherNodeHasMore`.
