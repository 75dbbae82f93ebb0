# Tests of the log failed when their leader stepped down

Seen once on a very busy machine, and listed by an independent review of `7143d708`. That run's log was not kept, so it is not known which three tests failed.

**Cause.** Ratis deposes a leader that no follower has answered for 4.5 s, which a pause of the test's process brings about. That is right. But `TestCoordinators.outrunTheLog` proposed 3,072 entries to one leader and demanded that all succeed,
and three tests of replacements went on asking the node that had led when they began. These come from reading. The 132 tests of the log passed when they shared one processor with a build.

**Fix.** They follow the leader. `LogUpkeepTest` also waited for the deletion of an entry that no log has, and so checked no compaction.

**What is left.** `LeaderLossTest.slowFollowersDoNotDeposeAHealthyLeader` asserts that there is no election, so a pause of two seconds can still fail it.

**Test.** `LeaderLossTest.aLongRunOfEntriesOutlivesItsLeader`.
