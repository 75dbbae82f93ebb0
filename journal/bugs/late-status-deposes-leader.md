# A moment's delay let slow followers depose a healthy leader

Found by the build, on a busy machine: `LeaderLossTest.slowFollowersDoNotDeposeAHealthyLeader` failed once. The test is unchanged.

**Cause.** Followers time out during a slow write, and [refuse each other's pre-votes](../decisions/coordinators.md#followers-whose-writes-are-slow) while the leader's status says that it leads.
But a status counted for only 300 ms, so one hiccup at the wrong moment let an election through. The failed run kept no log, so this is inferred: with statuses held back, the same scenario
deposed its leader in 2 runs of 32, and a slower one in 3 of 20. With the fix, neither did.

**Fix.** The leader's last status counts for a failure timeout, unless its port refuses connections. Elections wait as long anyway.

At first it counted until the leader was taken for lost. A tester showed that a follower which stutters never does that, and so refused every election. The status's real age now counts.

**Tests.** `LeaderLossTest.aLeaderWhoseStatusComesLateIsStillDefendedAgainstPreVotes` and `butNotForEverByAFollowerThatStutters`.
