# One slow page held up all of a node's small queries

**Found by** an independent review of 7143d708, by reading.

**Cause.** To [save waking a thread](../decisions/small-queries.md#what-each-change-gained), the event loop of small queries read the rows that other nodes asked for, and took a lone query's next step. That one loop also carries the node's orders, replies and outcomes.
While a page kept it waiting on the leader, no small query's outcome arrived from anywhere.

**Fix.** Both shortcuts are gone, and the locks that they needed. The loop only hands frames to the two agents. At most 1,024 reads wait, and the senders of further ones ask another holder.

**Cost.** Each round trip wakes two more threads. On four nodes that shared two cores, the median of 160 walks of 100 links went from 64 to 68 ms, which is within the noise. Idle cores were not tried.

**Test.** `RowServerTest`.
