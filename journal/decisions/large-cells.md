# Large cells

**Decision.** A large flood narrows with the root of its keys, so that its cells fit every node's memory. Two hundred machines then use [the broadcast plan](broadcast-cells.md), and regroup no vertex.

**Why.** On 200 machines, components of 30 billion edges [took 1,139 s](../runs/where-the-time-goes-at-4719ff91.md). Of those, 438 s and 50 of the 122 bytes an edge went on grouping the vertices by cell and on the graph of cells.
The broadcast plan has neither, but 700 million cells of 16 bytes did not fit a node.
