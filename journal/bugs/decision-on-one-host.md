# In a cluster on two hosts, a decision could be on one host only

**How it showed.** With two of three coordinators on one host, those two could acknowledge a load by themselves. If that host was
then lost, the survivor's log lacked the load.

**Cause.** Raft counts coordinators, and not hosts.

**Fix.** The answer of a follower on the leader's host now counts only once a follower on another host has the entry, if any of
those can vote (`SecondHost`). Commits on two hosts therefore wait for the second host's disk, and one that hangs stalls the cluster
until its node is stopped. The operator must still copy the survivor's log by hand. No fix is possible for that: one host cannot tell the other's loss from a cut link, and both must not go
on.

**Test.** `CoordinatorLimitsTest.nothingIsCommittedOnOneHostWhileAnotherVotes` passes, and `theSmallerOfTwoHostsGoesOnAlone` is expected to
fail.

**Since then.** [`accrete recover`](../decisions/init-and-recover.md) replaces the copying by hand. `theSmallerOfTwoHostsWaitsUntilItIsRecovered` asserts the wait, which is a limit, and the recovery.
