# Large cells

**Decision.** A large flood narrows with the root of its keys, so that its cells fit every node's memory. Two hundred machines then use [the broadcast plan](broadcast-cells.md), and regroup no vertex.
