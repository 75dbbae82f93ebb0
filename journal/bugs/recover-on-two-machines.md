# `recover` on two machines left folders that no credentials admitted

An independent review of `7143d708` found this by reading.

**How it showed.** `recover` is run on two coordinators, each with its own copy of the credentials. Whichever credentials are then handed out, the other node refuses to start, and its data is out of reach.

**Cause.** Each run makes a cluster of its own, and neither lists the other as replaced.

**Fix.** A folder changes over if its node has never run in its cluster, and its former log is of a cluster that the credentials replace.

**Test.** `ClusterCreationTest.aFolderThatWasRecoveredByItselfJoinsAnothersRecoveryUnlessItHasRun`.
