# A node that kept pausing was let in again and again

**Who found it.** An independent review of `7143d708`, with seed 23 of the drill `REPEATED_PAUSES`. Seeds 36, 40, 73 and 100 failed too.

**How it showed.** The query took up to 67 s, where about 61 are allowed, and reported three recoveries.

**Cause.** The node was evicted before any speed test could judge it. Each time it woke, it joined, and was made a backup or even an owner. Half a second later it was called sick, and gave everything up again.
Each of those steps cost an epoch. The node knew all along that it kept pausing, but only a member is asked.

**Fix.** The answer to a probe says so. An evicted process that keeps pausing is called sick at once, and stays out if the cluster can spare it. That mended four of the seeds.

Seed 23 has pauses of 18 ms, where we had assumed long ones. They add up to a run only while the node has a backlog, so it seemed well once it was out, and joined again. Brief pauses now keep a run going, though they begin none.
The seed takes 60.2 s. Its margin is thin because two partitions of sixteen have no even place on seven nodes.

**Cost.** Such a node joins up to 20 s after its last pause, and then serves its probation. In seed 23 it had work again after 29 s.

**Test.** `PausingNodeTest.anEvictedNodeThatKeepsPausingStaysOutUntilItStops`, and seeds 23, 36 and 40 in `DrillsTest`.
