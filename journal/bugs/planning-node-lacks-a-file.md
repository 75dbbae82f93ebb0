# A load on the nodes left out rows that only the planning node lacked

**How it showed.** A relation's file had not been copied to the node that planned the load, or was still empty there. The others had it. The load succeeded without those rows. It named a
relation with no file, and said nothing of an empty one.

**Cause.** Nodes compare an input's files when they run one of its tasks, and such an input has none.

**Fix.** The other inputs' tasks list the empty ones, and a node that finds rows in one fails the load. So that a plan stays small, only [some tasks](planning-node-lacks-a-snapshot.md) carry the list, in about 1 MiB together:
thousands of tasks for one empty input. It costs each node a listing of the folder.

**Test.** `LoadTaskPlannerTest.rowsThatOnlyThePlanningNodeLacksAreNoticed`.
