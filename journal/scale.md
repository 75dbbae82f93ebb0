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
[parked](recovery.md#work-that-waits-in-an-exchange), which came too late to be tried on these machines.

## 1,000 nodes: the leader

The first load exhausted the leader's heap of 350 MB, and the cluster never answered again: the process
thrashed instead of exiting. A client probes a node that is slow over a task, and did so by asking for the
cluster's status. So up to 1,908 tasks each had the leader describe 1,000 nodes, every 1.5 s. The probe now
lists the data sets. That cause comes from reading the code, and the second attempt also gave the
coordinators 900 MB, so we do not know that the new probe alone is enough.

**Still open.** Healthy leaders were deposed 9 times, while their hosts were saturated, mostly during the
first load and the first index builds. Each cost an epoch. The coordinators wait a fixed 1.2 s for each other,
and throw away an answer that takes over 0.4 s, where the detector for workers learns from late answers.
Every node also sends its suspicions and requests straight to the leader. We suspect both, and tested
neither. On 200 machines with a node each, no healthy leader was deposed.

## Three ways to route

Shortest paths on 200 machines, with build B\*. Each variant began with a restart, so its first run is cold.

| facts go | first run, s | later runs, s | sent, GB | busiest node, busy s |
| --- | --- | --- | --- | --- |
| by a relay if the frame is small (kept) | 17.2, with the index | 4.6, 4.4, 4.5, 4.4 | 22, first hops only | 7.2 to 7.8 |
| always directly | 11.3 | 6.2, 5.2, 5.4 | 23 | 9.0 to 10.3 |
| always by a relay that merges them | 18.3, with the index | 6.0, 4.9, 5.3 | 27, both hops | 5.3 to 6.1 |

The merging relay was about 60 lines: a second channel for each `min` or `max` store, on a credit level of its
own, to a partition at the grid's corner, whose worker passed the rows through its sent-cache. It passed 150
simulator seeds. It cut what the median machine put on the wire from about 47 to 27 MB/s, and lightened the
busiest node, but the query was no faster, so it was not kept. On a network that is short of bandwidth it
might win. Direct links sent less than ours too, 23 MB/s, but in a quarter more packets.

## Scaling

200 machines keep 40 to 50% of the throughput a machine of 16, against a target of 60%. Only routing was
varied. The measurements point first at placement, which gives a machine a third as fast the same number of
partitions. Sharing them out by measured speed is what we would try next.
