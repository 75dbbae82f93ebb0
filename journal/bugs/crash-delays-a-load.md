# One crash delayed a load by over a minute

**Found by** a tester of `d16884d6`, on real processes with slowed code. **It is open.**

**How it showed.** A load of 34 million rows took 93 seconds on three nodes of one thread. With the leader killed after 47 seconds, or another node after 75, it took 65 and 70 longer. At equal speeds of the cores that is about 53 and 58. The rows were right.
For the last 35 to 40 seconds, the node that had returned worked alone.

**Cause.** It was not traced. The victim's whole share seems to be sorted again, on that one node. If so, the cost grows with the load.
A load is now [made of tasks](../decisions/loads-as-tasks.md), which any holder may repeat, and on 64 machines a loss cost 15 s. The case on slowed nodes has not been run since.

**Test.** There is none that fails. In the simulator, `LongLoadTest` holds a load's first fault to a minute, and passes.
