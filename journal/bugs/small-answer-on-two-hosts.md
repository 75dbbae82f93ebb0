# A small answer was acknowledged before its third copy

**Found by** us, when [loads began to wait for theirs](unread-rot.md). It was a known issue of `d16884d6`.

**How it showed.** In simulation, the owner and the backup of an answer's file were destroyed as the answer was committed, while frames to its cold replica were 150 ms late. On 8 seeds of 8 the answer could never be read.
Archives and the records of data sets are written in the same way, and each frees older files that had three copies.

**Cause.** `AnswerWriter` waited for two hosts. The cold replica was only told of the file, and fetched it later.

**Fix.** The writer sends the file to the cold replicas beside the other two, and waits for them. It skips one that is sick or nearly full.
One that has taken half a second, and twice as long as the other two, is *late* until it has synced that file. The answers are then written again, to a partition without that node if there is one, and nothing waits for a late node.

**Weighed and not built.** `LastCopies` learns of a copy from the nodes' reports, in a new report version. That would add a log entry and a report from every node to each lookup, and would wait for a paused node until it is evicted.
Making the cold replica one more target of the same upload would hide which node was slow, so on three hosts the next writes could meet it again.

The first version gave a cold replica twice the write's own patience, which doubles with each attempt. On three real nodes, one of them paused, a query then took 1.7 seconds.

**Cost.** A small query waits for the slowest of three syncs, which run at once, and no longer of two. The leader encodes the file twice. A third holder that has just paused or died delays one write by half a second.
On four shared cores, the median of 400 tiny queries was 42 ms before and 36 after on three nodes, and 65 and 54 on five. That was one run each, so the cost is within the noise.

**What remains.** With only three hosts, an answer has two copies for as long as the third is late.

**Test.** The drill `SMALL_ANSWER_OUTLIVES_TWO_HOLDERS`, and in `SmallQueriesTest`, `aSilentColdReplicaHoldsUpOneWriteAndIsThenGoneAround`, `aColdReplicaGetsNoLongerBecauseEarlierWritesWereSlow` and `aColdReplicaThatIsNearlyFullIsNotWaitedFor`.
