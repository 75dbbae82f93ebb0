# Among 1,000 nodes, a leader that fell behind never caught up

**Found by** a run of 1,000 nodes, five to each of 200 noisy two-core machines, on 2 billion edges.

**How it showed.** When the first stage of components began to store, no request was answered any more, and a lost host went unnoticed. The leader had a quarter of a core, and 238,000 messages in its mailbox.
Before that, the load had taken 300 s where 0.2.0 took 167, with about 150 evictions of live nodes.

**Cause.** The control agent read 512 messages and then took a whole step as leader, which cost three times as much as reading them. Nodes repeat an unanswered request every two seconds, and the leader probed again each suspect whose answer it had not yet read.
The outcome of a commit waits in the same mailbox, and after 20 seconds that ends the term. So one new term followed another, each placed the partitions again, and none saw its first commit. That is also why nothing was logged.

The evictions in the load fell on 52 hosts, and most of those nodes were back in about 25 s. A host that is slow but answers was given more time only if it had 16 nodes. We believe that the load's links starved these hosts:
tasks fetch directly, so each host dials about 5,000 peers, where 0.2.0 used relays. We did not measure that.

**Fix.**

- An agent that is behind reads all that was waiting before it decides again, and drops messages that will be repeated (`ControlBacklog`). It never drops an answer.
- A leader that was behind judges silences as they were at its last look, since it has read every answer up to then.
- The reports of one step share a review of their stage after the first eight. A node's hostmates are looked up in an index.
- Above 256 nodes, three nodes make a host crowded, and a stage runs as tasks only if it scans 16,384 rows for each pair of nodes. Both numbers are reasoned, and not tuned.

We simulated 1,000 nodes that send 4,000 requests a second for a minute, to a leader that can read 2,500 messages a second. One host is lost meanwhile.

| leader | requests answered, of 239,000 | 20 s afterwards |
| --- | --- | --- |
| as it was | 8,300 | It does not give the cluster's status. |
| reads its backlog first, and keeps 8,192 messages | 57,647 | It has evicted just the lost host, in one epoch. |
| also keeps only 512 while they wait for over a second | 90,841 | The same. |

The simulator charges for messages and not for steps, so the cheaper steps and reviews have no figure.

**On real machines,** [one later run](../runs/release-0.3-on-machines.md#1000-nodes) shows what the fix did and did not mend.

**What is left.** A load always runs as tasks, and still links every node to every other. A slow host that is waited for raises the failure timeout of the whole cluster for a while, up to four times.

**Test.** `OverloadedLeaderTest`, `ControlBacklogTest`, `FailureDetectorTest` and `TaskedStagesTest`.
