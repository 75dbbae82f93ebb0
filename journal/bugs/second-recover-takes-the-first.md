# A mistaken `recover` could not be put right

Found by a tester of `7143d708`.

**How it showed.** `recover --dir` was run while the latest logs were not mounted. The operator noticed, mounted them, and ran it again before any node had started. A data set was lost all the same.

**Cause.** Logs are ranked by term, and the first run had given its copy of the old log a term of a million.

**Fix.** A first log that never ran gives way to a log that has more of the cluster that it was made from, or a later decision of any replaced cluster. Where the operator chooses, the dry run says that such a log's term means nothing.

**A fix that failed.** The first knew only the latest recovery's source. A tester made the mistake twice, and lost the data again. The second rule goes by the leaders' wall clocks.

**Test.** `ClusterCreationTest.aRecoveryThatNeverStartedIsDoneAgainFromALaterLog`.
