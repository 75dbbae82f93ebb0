# One crash delayed a load by over a minute

**Found by** a tester of `d16884d6`, on real processes with slowed code. **It is open.**

**How it showed.** A load of 34 million rows took 93 seconds on three nodes of one thread. With the leader killed after 47 seconds, or another node after 75, it took 65 and 70 longer. At equal speeds of the cores that is about 53 and 58. The rows were right.
For the last 35 to 40 seconds, the node that had returned worked alone.

**Cause.** It was not traced. The victim's whole share seems to be sorted again, on that one node. If so, the cost grows with the load.
A load ends in an index build, so [the checkpoints of a long seal](long-seal-without-a-checkpoint.md) may shorten it. The case has not been run since, and no other fix was tried.

**Test.** There is none that fails. In the simulator, `LongLoadTest` holds a load's first fault to a minute, and passes.
