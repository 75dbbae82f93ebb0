# A load left out a snapshot that only the planning node lacked

**How it showed.** Each machine had a copy of a simulation, and the planning node's lacked a whole snapshot. The load succeeded without it: on three processes, with 163,945 of 176,916 rows of `member`.
Also, a large or a very small load could still leave out [a relation that only the planning node lacked](planning-node-lacks-a-file.md).

**Cause.** Nodes compared only the snapshots that had tasks. The check for empty inputs travelled in a load's first tasks, and the command gives those all to one
node, which may be the planning node. So it does a load's only task.

**Fix.** Tasks carry a hash of the chosen snapshots' and catalogues' names (`SimulationListing`), and a node with a copy of the folder compares its own. A node that shares the folder does not, since a
running simulation adds to it. The tasks that carry either check are drawn from the whole load. A node checks once for each load, which for a copy costs a listing and two headers of each snapshot.
A small load is padded to eight tasks with ones that only check, so eight nodes are asked, or all of a smaller cluster.

**Why eight are enough.** What only the planning node lacks is noticed by any one other node. A file that only some nodes have, none of which takes part, goes unnoticed, and that breaks no promise:
0.1.0's guide has a node compare its files "before it reads them", so a node that reads nothing has never compared anything. What is stored is exactly what every node that took part holds, never a mixture.

**Test.** `OmittedRowsTest`.
