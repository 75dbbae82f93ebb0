# A new cluster waited for a node that had joined and died

**How it showed.** With `--expect-nodes 3`, three nodes joined and one was killed before the first query. All work was refused until it came back.

**Cause.** The cluster counted the nodes that were up, and not those that had joined.

**Fix.** Nodes that joined and were lost count too. More than half of the expected number must be up, so that a cluster that is restarted before its first load
does not choose its partitions for the first few nodes to return.

**Test.** `StartTest.anExpectedNodeThatHasJoinedIsNotWaitedForAgain`.
