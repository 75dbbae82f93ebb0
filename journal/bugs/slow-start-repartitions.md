# A cluster that started slowly was taken for one that had shrunk

**Found by** a tester of `abf34d95`, as a lead. A test of the leader showed it.

**How it showed.** With few of its nodes up, and parts only on absent ones, a cluster went from 256 partitions to 24. That drops every index and rewrites every data set, and does so again when the others arrive.

**Cause.** Lost parts had ceased to hold up repartitioning, so that data which is gone for good would not block it. A part on a node that has yet to start looks the same.

**Fix.** A cluster keeps too many partitions while a part is missing and a member that is not drained is down. Growing is as before.

**Cost.** A cluster that has lost over three quarters of its nodes, and data with them, repartitions only once those nodes are drained or that data is dropped.

**Test.** `RepartitioningTest.aClusterThatStartsSlowlyIsNotTakenForOneThatHasShrunk`, which failed without the fix.
