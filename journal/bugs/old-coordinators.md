# Coordinators on old folders answered, and acknowledged loads

**How it showed.** The coordinators were started on old folders beside a running worker. They kept the worker out and warned of it, but completed a query without an acknowledged append. A new append was acknowledged, and vanished when the right folders returned. With no other node running, they did not even warn.

**Cause.** `RefusedNodes` only kept the node out, and nothing that served clients asked it. And all that a coordinator remembered was in the folder that had been replaced.

**Fix.** Three witnesses can now stop them.

- *A running node.* Its evidence is committed as a `HistoryConflict`, and every request but the operator's for the status is refused, until the node answers from a folder that fits or the operator waives it with `cluster drain`. A leader that has just started listens for 0.8 s (3 s on 200 nodes) before it serves.
- *The coordinator's own record.* It keeps its position beside the credentials too (`CoordinatorRecord`), and starts from the later of the two. So it does not lead from an old log, and objects if another does. The leader [syncs its record](last-seen-is-late.md) before it says that anything is saved.
- *A worker that is not yet running.* Whole machines may be restored, records and all. So if every process is new, and workers on two or more hosts are missing, nobody is served until one worker has answered [from its own folder](emptied-worker-vouches.md). One missing host is not waited for, since the cluster must outlive that.

The cost is availability. A deliberate restore now needs the operator's word on each coordinator too, and after a power cut clients wait for the first worker. Each coordinator also renames and syncs one more file, up to ten times a second.

What is left cannot be fixed. Let every machine that runs be put back whole, with at most one host of workers missing. They then hold the very bytes that they would hold if nothing had happened since, and that host had died. They must serve in the second case, so they serve in the first. A worker that was restored with the coordinators also vouches for them; waiting for every worker would stop a large cluster after most power cuts.

**Test.** `WrongStartTest`, `CoordinatorRecordTest`, and in `WrongFolderTest`, `oldCoordinatorsServeNobodyUntilTheNodeThatKnowsMoreGivesThatUp` and `coordinatorsThatRestartAloneServeOnceAWorkerHasVouchedForTheirLog`. The drills and `CoordinatorsTest` used to run queries on the wrong coordinators, to provoke deletions. They now check the refusal, waive it, and then go on as before. `CoordinatorsTest` then deletes the records of the history that it let go on.

**Since then.** The operator's word is now [`accrete recover`](../decisions/init-and-recover.md), which draws a new identity. Neither deleting `last-seen` nor `cluster drain` gives up what a node of this cluster has seen.
