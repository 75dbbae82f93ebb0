# A load left out a snapshot that only the planning node lacked

**How it showed.** Each machine had a copy of a simulation, and the planning node's lacked a whole snapshot. The load succeeded without it, and so the trees broke there.
Also, a large load could still leave out [a relation that only the planning node lacked](bug-planning-node-lacks-a-file.md).

**Cause.** Nodes compared only the snapshots that had tasks. The check for empty inputs travelled in a load's first tasks, and the command gives those all to one
node, which may be the planning node.

**Fix.** Tasks carry a hash of the chosen snapshots' and catalogues' names (`SimulationListing`), and a node with a copy of the folder compares its own. A node that shares the folder does not, since a
running simulation adds to it. The tasks that carry either check are drawn from the whole load. A node checks once for each load, which for a copy costs a listing and two headers of each snapshot.
A node that runs no task is not asked: what is stored is then exactly what the nodes that took part hold.

**Test.** `OmittedRowsTest`.
