# What broke on many machines

The simulator had passed 1,000 nodes, but it has no TLS, no HTTP client, no heap and no slow processors.
What broke was in those. The runs are in [docs/scale.md](../docs/scale.md).

## From reading

Three things grew with the cluster, and were changed before they could be seen to hurt.

| | now |
| --- | --- |
| credit windows stopped shrinking at 64 nodes, so a worker could have 64 MB in flight at 1,000 | 16 MB at any size |
| a replica that took 250 ms to answer had a node ask, and so dial, every other | replicas get 3.5 s, unless they deny having the part |
| a large cluster loads all blocks at once, so each one's whole sample went into the log | only rows that enter the table's sample are logged |

## 80 processes with TLS

100 processes without TLS ran cleanly. With TLS, the first query on 80 evicted healthy nodes. It is then
that every node dials every other. One run each, on a crowded machine of 32 cores.

| change, each on top of the last | first query, processor seconds | wrongly lost |
| --- | --- | --- |
| none | 754 | the leader, and a worker |
| BoringSSL for the JDK's TLS | 435 | 2 workers |
| an event loop for heartbeats alone, and more patience with disputes | 533 | 4 or more |
| other loops again to accept connections | 498 | 3 |
| the key taken out of its store once | 321 | none |

We guessed three times before profiling. The loop that only accepted connections gave it away, at 8 ms
each: the key manager decrypted the key store, with its deliberately slow PBKDF2, at every handshake. With
that mended, a cold node's first 160 handshakes take 1.4 ms each with BoringSSL and 9.4 with the JDK's.
We kept the separate loops and the patience, but have not shown that they are needed.

## 16 machines: a loss that was never made good

The long query was still recovering 270 s after its first loss, and we cancelled it. When we looked, at
150 s, it had made 29 billion joins from about 350,000 facts.

Facts went through an exchange before they met the sliced edges. Credits bound an exchange in bytes, but
the first facts are the busiest vertices, and one window of them was minutes of work. A generation cannot
drain before its batches are done, so by all appearances none had, and the rewind went back to the start.

[Joining facts where they are](hubs.md) had just been built, to keep their order. It did not apply here,
because the join with the fares came first. It now applies after any steps that leave a row where it is.
The same query, with more fares, then lost 12 to 29 s to each of six losses.

That left rules that really must move their facts before joining each with millions of rows. Such rows are now
[parked](recovery.md#work-that-waits-in-an-exchange).

## 1,000 nodes: the leader

The first load exhausted the leader's heap of 350 MB, and the cluster never answered again: the process
thrashed instead of exiting. A client probes a node that is slow over a task, and did so by asking for the
cluster's status. So up to 1,908 tasks each had the leader describe 1,000 nodes, every 1.5 s. The probe now
lists the data sets. The leader has since run with 300 MB.

Healthy leaders were also deposed 9 times, while their hosts were saturated. Five things were changed together, and we
do not know which of them are needed:

| was | now |
| --- | --- |
| heartbeats queued for a processor behind the workers | workers, disks and bulk sockets run at a niceness of 5 (`Courtesy`) |
| every node sent its suspicions and requests to the leader, and after 250 ms to all three coordinators | they go up the tree, which passes on four suspicions at a time (`Courier`), and are repeated less often |
| a coordinator's answer was thrown away after 0.4 s | a late one counts |
| the limits on silence were the same at any size | they double above 200 expected nodes, and are four times as long above 600 |
| every node's usage came up five times a second | once in 2 s at 1,000 nodes |

The longer limits are paid for: a lost host takes 6 s to notice instead of 1.5.

## A new cluster's first load

Making the graph took 204 s once, and 42 s before. The client spread its tasks by the number of partitions, and a cluster
has none until its first load begins, so all 1,908 went to one node. On four nodes nobody had noticed.

## Scaling

200 machines first kept 40 to 50% of the throughput that a machine has among 16. We blamed the slowest machine, which was
half of it; the other half was packets. Four designs were tried against the two: [direct links, relays that pass bytes and relays that
merge](routing.md), and [shares by speed](placement.md#slow-machines). Together they took shortest paths on 197 machines of one core from 20 s
to under 6. But shares by speed help 16 machines as much, and so raise the bar. [What is left](../docs/scale.md#from-16-to-200-machines) is
a second hop, and for components the fixed cost of small stages.
