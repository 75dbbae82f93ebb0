# Coordinators on old folders answered, and acknowledged loads

**How it showed.** The coordinators were started on old folders beside a running worker. They kept the worker out and warned of it, but completed a query without an acknowledged append. A new append was acknowledged, and vanished when the right folders returned.

**Cause.** `RefusedNodes` only kept the node out. Nothing that served clients asked it.

**Fix.** The node's evidence is committed as a `HistoryConflict`, so it outlasts the node and the leader. While there is one, every request but the operator's for the status is refused as unavailable, also one that had begun. It ends when the node answers from a folder that fits, or when the operator waives it with `cluster drain`. A leader that has just started listens for 0.8 s (3 s on 200 nodes) before it serves, since its log may not name the nodes that know better. The cost is availability: after a restore, each node that returns with the abandoned history stops all clients until the operator decides. If no such node is running, [nothing can tell](bug-second-cluster.md).

**Test.** `WrongFolderTest.oldCoordinatorsServeNobodyUntilTheNodeThatKnowsMoreGivesThatUp`. The drills and `CoordinatorsTest` used to run queries on the wrong coordinators, to provoke deletions. They now check the refusal, waive it, and then go on as before.
