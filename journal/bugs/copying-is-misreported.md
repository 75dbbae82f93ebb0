# `lost_seconds` understated what copying for new backups costs

**Who found it.** An independent review of `7143d708`, with seed 10 of the drill `HOST_LOST_IN_COMPONENTS_AND_ALL_IS_REPORTED`. Seeds 3 and 6 failed on later commits.

**How it showed.** A crash in a flood cost 35.5 s by the client's clock, and the query reported 33.4.

**Cause.** After a crash, owners write whole checkpoints for their new backups. The report charged the share of time that this took from the average busy worker. But only some workers copy, and a stage waits for its slowest.

**Fix.** The worker that loses most counts. The report now errs on the high side: by 4 to 16 s on seeds 1 to 14.

**A node that is added during the recovery.** If one was added or drained while the copying went on, the crash was charged with all the time until that node had its partitions. In a test of the leader, 10 seconds were reported as 138.
Now the crash is charged only until the first moment in which nothing is being redone or copied.

**A crash in a seal.** In two traced orderings the report was 3 seconds below the client's loss of 36 and 33. The recovery was closed once the undone time had passed again. But the survivors' seals went on beside the repeated pass, and slowed it.
Now a stage that was sealing is behind until it seals again. That errs on the high side, since those seals are useful work.

**Copying that holds up a seal.** The seal of components waits for every partition's checkpoint, which after a late crash includes the copies for new backups. Only workers with facts to fire reported copying, so ten seconds of that wait were charged as three.
Seeds 2 and 4 of the drill were then 2 and 1 s short. Now the whole wait is charged. We first suspected the debt for a lost seal, but the crash had come before the seal.

**Still open.** The report is an upper estimate. Copying that serves both a crash and an added node is charged to the crash, since to leave it out would understate the crash.

**Tests.** Seeds 2, 4, 6 and 10 of that drill in `DrillsTest`, `RebalancingTest.aNodeThatIsAddedDuringARecoveryIsNotChargedToTheCrash` and `ReplayProgressTest.aStageThatWasSealingIsBehindUntilItSealsAgain`.
