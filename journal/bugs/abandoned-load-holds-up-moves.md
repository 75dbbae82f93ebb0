# A load that had lost its client and a block held up every move

**Found by** a tester of `d16884d6`.

**How it showed.** The command of a load was killed while its rows were being sorted, and one node lost its disk. No partition moved, no drain ended, and the cluster could stay degraded, with no warning. Only the load's expiry would have ended that, after 15 minutes.

**Cause.** Such a block has one copy, and only the client can make it again. Its owner counted it as a copy that had yet to be made. The sorting stage also waited for it, so it took no checkpoint, and handovers wait for one.

**First fix.** If a load lacked a block and its client had been silent for a minute, the leader ended the sorting and kept the load. That left out loads whose blocks cannot be made again, and a client that came back had its rows sorted from the start.

**Fix.** A load is [clustered by tasks](../decisions/loads-as-tasks.md), which take no checkpoints and belong to no owner, so a handover never waits for one. The first fix is gone. A task that lacks a block waits for it, and the parts that are made stay made.

**Weighed and not built.** Giving such a load up after a minute would break the promise to keep an idle one for 15.

**Test.** `LoadingTest`, in `aLoadThatHasLostABlockAndItsClientRunsNoTaskUntilTheClientReturns` and `norDoesOneWhoseBlocksCannotBeMadeAgain`. The second was an expected failure before.
