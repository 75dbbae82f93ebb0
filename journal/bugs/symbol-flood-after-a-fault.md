# After a fault, a flood of symbols took minutes to fail

**How it showed.** On eight separate machines, `bin/fault-run` (seed 9701, `--memory 2G`) broke `CrashesCostUnderAMinute` five times, all through two queries that make symbols of 128 KB until they fail.
They reported 72.7 and 63.3 lost seconds, and were up to 237 s late by the client's clock. Lineage over 5 million rows took 107 to 137 s in the same run. The record was not kept.

**A wrong guess.** We first suspected unbounded steps. But `TextCost` cuts that rule into slices of a few rows, each of which ends a step.

**Cause.** [Any fault raised the limit on a node's symbols](inherited-symbols.md) to that of all heaps together, so that the node could inherit those of others. We ran the query alone on eight processes of 2 GB, once each way.

| | fails at | fails after |
| --- | --- | --- |
| no fault | 179 MiB of heap | 4.3 s |
| another node paused for 5 s | 1,881 MiB off the heap | 13.7 s |

That is more than the node has, so it spills, and leaves other queries short of memory. The limit also grew with the cluster. We infer that a shared worker and a slower disk stretched this to minutes, but did not reproduce the minutes.

**Fix.** New symbols are charged to the partition whose rules made them (`StageSymbols`). The partitions that one node began with share an allowance of one and a half times the heap's limit, wherever they move.
Among nodes of equal heaps, a query that passes it would have failed with no fault too. Symbols that arrive in a batch or a checkpoint are not charged. With the same pause, the flood now failed at 268 MiB, after 6.2, 4.7 and 3.8 s.
All these runs shared four busy cores, and were not made in turns. The run on machines has not been repeated.

We did not build two simpler bounds. A fixed multiple of the heap could fail a sound query after several crashes. One in proportion to a node's partitions could fail a skewed one.

**A second fix.** A node that first heard of a stage after the fault did not know who would have owned each partition, so each had a whole allowance, and a flood took up to a dozen heaps on each node.
The leader now logs the first owners with the stage, which takes a byte or two for each partition. A stage that begins after a fault inherits them from the one before, unless the cluster has grown.

**A third fix.** Between two stages only the leader's memory had the first owners, so under a new leader each partition again had a whole allowance. They are now logged with what the query has sealed.
A query that meets a fault before its first stage is treated as if it had been submitted after it. We did not take the present owners in place of unknown ones, since two busy partitions could then share one allowance, and fail a sound query.

**Test.** The four cases in `SymbolLimitTest`, and `FirstOwnersTest`. The drill `CRASH_BEFORE_MANY_SYMBOLS` shows that a sound query still completes.
