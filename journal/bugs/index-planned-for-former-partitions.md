# A small query could build an index that was planned for the former partitions

**Found by** a tester of `5ef20a8a`, by reading. It was not shown on real processes, and no wrong answer was seen.

**Cause.** The cluster may repartition while a node evaluates a small query. If the node then reported a missing index, the leader started the build that it had planned before, beside a fresh context. So the check for stale plans passed.

**Fix.** Such a query is planned again, which costs one more attempt.

**Test.** `SmallQueriesTest.noIndexIsBuiltFromAPlanForTheFormerPartitions` shows that the old plan's outcome is no longer acted on.
