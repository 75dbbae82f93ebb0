# One crash delayed a load by over a minute

**Found by** a tester of `d16884d6`, on real processes with slowed code. **It is partly fixed.**

**How it showed.** A load of 34 million rows took 93 seconds on three nodes of one thread. With the leader killed after 47 seconds, or another node after 75, it took 65 and 70 longer. At equal speeds of the cores that is about 53 and 58. The rows were right.
For the last 35 to 40 seconds, the node that had returned worked alone.

**Cause.** It was not traced. The victim's whole share seems to be sorted again, on that one node. If so, the cost grows with the load.
A load is now [made of tasks](../decisions/loads-as-tasks.md), which any holder may repeat, and on 64 machines a loss cost 15 s. On three slowed nodes, [the same crashes now cost 28 and 37 seconds](../runs/cost-of-one-crash-in-0.3.md).

**What is left.** A block that the client can make again has one copy. If its node stays away, all of that node's blocks are read and stored again by the others, however late the loss comes.
On three nodes that took 18 s beside the pass, where storing all the blocks had taken about 21. By reading, it grows with the load and has no bound. Two copies of each block would bound it, for one more transfer of every row. The merge of a partition's slices is also one task, which a crash repeats whole.

**Test.** There is none that fails. In the simulator, `LongLoadTest` holds a load's first fault to a minute, and passes.
