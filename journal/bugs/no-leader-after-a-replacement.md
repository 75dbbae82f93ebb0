# Crashes during a replacement left no leader for good

**How it showed.** Two coordinators crashed 8 to 10 seconds apart, and came back on their own disks. No leader was ever elected
again.

**Cause.** Only the leader had the joint configuration, so only it could win, and after a restart it needed the successor's vote.
Ratis does not vote while its own log fails to name it in both groups. Crashing at every step showed a second stall: a node that
is joining or leaving cannot stand, so if it has the longest log it refuses everybody.

**Fix.** `Voter` gives, and stores, the votes that Ratis will not. A node that is joining or leaving is sent nothing while the
configuration is joint. A replacement begins only once the leader has committed an entry and heard from those that stay. The cost:
a majority of those that stay must live through the change, or the cluster waits for them, as after [any
restart](restart-needs-every-coordinator.md).

**Test.** `InterruptedReplacementTest` stops at each step, lets it reach some nodes, crashes all, and wipes each disk in turn.
