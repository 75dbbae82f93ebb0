# A lost node's joins and bytes dropped out of a query's totals

**How it showed.** By reading. `tuples_joined` and `bytes_sent` lost all that a node had done in the running stage, if it was lost together with the leader, or had restarted before the leader changed.

**Cause.** A leader handed on only its own figures and those of former owners. It relied on the other nodes to report theirs again.

**Fix.** It also hands on the sum of the rest. Its successor counts that sum, less what each node reports when it is first heard from. Some waves are one entry longer. The totals can still be a little low: work since the last report,
a few tenths of a second, is known to nobody once its node is gone. After a power cut of every node, the running stage counts from nothing. To avoid that, each report would have to be written to the log.

**Test.** `StageMetricsTest.aSuccessorCountsAnOwnerThatWasLostWithTheLeaderOnce` and `aSuccessorCountsWhatANodeDidBeforeItRestarted`. `DrillsTest` expects `BLACKOUT_AND_ALL_JOINS_ARE_COUNTED` to fail.
