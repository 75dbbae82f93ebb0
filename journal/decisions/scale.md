# What broke on many machines

The simulator had passed 1,000 nodes, but it has no TLS, no HTTP client, no heap and no slow processors.
What broke was in those. The runs are in [their own entry](../runs/scale-runs.md).

## From reading

Three things grew with the cluster, and were changed before they could be seen to hurt.

| | now |
| --- | --- |
| credit windows stopped shrinking at 64 nodes, so a worker could have 64 MB in flight at 1,000 | 16 MB at any size that has relays |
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

## 1,000 nodes again

A second cluster, at `0253dbd`, had 2,500 files open on its leader, who used 2.1 cores while it formed, and twelve times evicted a node of a starved host, so that an index build took 183 s.
We [paced the joins and probes](failure-detection.md#the-leaders-links), and [mended two faults in counting silence](failure-detection.md#a-starved-host). The third cluster, at `185c6d2`,
had 824 files and 0.6 cores. But it too had a starved host, which failed in a way that our cheap trial had not.

That trial starved the nodes of processors, while the host's network ran freely. Here no JVM paused for even 0.4 s, and a program that watched the host kept its one-second beat. Yet 24 of
the 25 nodes were evicted in one epoch. The one that stayed was, by the tree's order, a relay: the only one that the leader already had a link to. So most likely the host's tunnel was losing packets, and
the leader could not open 24 new connections in the 4.5 s that it allowed. Links to that host went on breaking for two minutes, which fits. We did not record the packets.

What we meant to try next; only the first [has been built](#a-slow-host-is-not-a-lost-one):

- A node that is probed only for being on an accused node's host should not be evicted once another node of that host has answered. Its own parent is watching it, over a link that exists.
- Paced hellos brought the host back in about ten groups, each an epoch. Nodes of one host should be admitted together.
- Seven links broke between that host's own nodes as they returned, each for one more epoch. We suspect the hanging up on peers that had departed meanwhile.

A destroyed host took three epochs in two cases of three, where the simulator needs one. Those were within 2.3 s of each other.

## A slow host is not a lost one

To test that guess we made one of 40 hosts drop packets. A steady 20% for over a minute evicted none of its nodes, probably because the leader's patience grows with the delays that it sees. But a node of
*another* host lost a dispute with one of them. A sudden 50% evicted six, the first four after 10 s. So packet loss gives both symptoms, though not 24 nodes at once, and we still have not seen the packets of the original.

`SlowHosts` (`fb02a757`) calls a node's host slow if it has 16 nodes or more, another of them was late in the last 30 s, and one has answered the leader in the last 6. Then

- a node that nobody accused is no longer probed once the usual limit has passed;
- the silences and disputes of the others are borne for 30 s;
- each late host-mate counts as one more opponent when a dispute is settled, so that the slow host's node goes.

The first idea was simpler: a host is slow if any of its nodes has answered since the silence began. We dropped it before building it, for two reasons. One frozen process on a healthy host would have been waited for
five times as long; hence the second late node. And one answer sent just before a host died would have done the same for that host; hence the answer must be recent. To keep it so, the leader goes on probing the three
nodes of the host that it heard last. `SlowHostTest` holds both limits where they were, and its stalled host costs the old code six epochs and the new none.

On the same hosts and schedule, [evictions went from seven to none](../runs/scale-runs.md#a-starved-host), in one turn each. Busy loops on half of the host's cores, with the sudden loss on top, evicted nobody either; the old build was not tried with those.
The gain in time is small, 39.7 s against 42.5, because each broken link is still an epoch, and the query waits for the slow host meanwhile. That is the trade: a host that stays this bad is now kept, and slows every query, where it used to be evicted
and return. No dispute lasted 30 s on the real hosts, so who loses one is tested only in `DisputesTest`. `ControlLinksTest`'s worst peak among 1,000 nodes is now 425 peers, where it was 396.

## A new cluster's first load

Making the graph took 204 s once, and 42 s before. The client spread its tasks by the number of partitions, and a cluster
has none until its first load begins, so all 1,908 went to one node. On four nodes nobody had noticed.

## Scaling

200 machines first kept 40 to 50% of the throughput that a machine has among 16. We blamed the slowest machine, which was
half of it; the other half was packets. Four designs were tried against the two: [direct links, relays that pass bytes and relays that
merge](routing.md), and [shares by speed](placement.md#slow-machines). Together they took shortest paths on 197 machines of one core from 20 s
to under 6. But shares by speed help 16 machines as much, and so raise the bar: that left 59% for shortest paths and 40% for components.

### The second attempt

49 machines of one core are the fewest that use relays, so we tried designs there, with 490 million edges. Most were switches that a
query could set, in a build that was never committed, and they ran in turns on one cluster. Every answer was checked.

| seconds, kept, with 12 partitions a node | shortest paths | components | |
| --- | --- | --- | --- |
| as it was | 3.7, 4.0, 4.5 | 3.5, 3.4, 3.4 | |
| a busy worker does not flush for a wave | 4.3, 3.7, 3.6 | 5.4, 4.8, 3.2 | |
| nodes with a small share do not relay (`a135fae`) | 3.7, 3.4, 4.2 | 3.6, 3.4, 3.4 | |
| links rest an eighth as long for each byte | 3.8, 3.6, 4.0 | 3.5, 3.7, 3.3 | |
| links may rest 2.5 times as long | 3.3, 3.3, 3.8 | 3.4, 3.6, 3.9 | gone in the second sitting |
| waves are close at first, and then far apart | 3.6, 3.6, 3.6 | 3.2, 3.2, 3.2 | the same |
| four times the credit for merged rows | 4.2, 4.2, 3.8 | 3.5, 3.7, 3.6 | |
| an eighth of the sent-cache | 4.6, 4.0, 4.5 | 3.7, 3.8, 3.3 | 5.8 GB sent, for 4.3 |

In a second sitting, with coordinators owning a token share, the unchanged engine took 3.2 to 3.9 s and 2.9 to 3.1. Sparing them from
relaying, which we had thought would matter most then, gave 3.8 to 4.4 and 2.9 to 3.9. Longer rests or fewer waves on top of that were no
better than the start. All the switches together, with four times the cache, sent 5% less and were no quicker. None was kept. No machine was
busy or robbed of its core for more than 85% of a query, and the median one was idle for 30%: a stage spends that long filling, draining and sealing.

Two changes were kept.

- **More credit through relays** (`6a69186`). Credit for rows that pass as bytes comes back over four links, each of which may be resting.
  With four times as much, the index of edges took 8.0 and 9.9 s instead of 11.9 and 10.9. With the rarer flushes as well it took 7.7 and 15.9;
  files were being copied to the machines during that last run. 200 machines already had three quarters of this credit, so they gain little.
- **Fewer stages** (`57b37d0`). What a giant leaves is a few hundred thousand links, and [forests](components.md#forests) took five stages over them.
  Now they are united in one, and labels are propagated through the shallow forest in a second. Components went from ten stages to seven, and the four
  that became one from 0.5 s to 0.2. We also tried to drop the stage that finds the giant's label, and the planner put an index build in its place.

Two were tried on 199 machines.

- **No horizon for the search** (`1efc7ab`, removed by `2f469d9`). About one search for the giant in ten takes twice its time, and makes 4 to 8% more joins.
  We guessed that the waste had brought the [horizon](scheduling.md#a-horizon) down, so that each hop waited for a wave. But the search took 1.7 s without a horizon
  and 1.8 with one, in a somewhat later build, and was slow in 2 runs of 20 against 1 of 12. **The slow runs are not explained.**
- **Two partitions a node instead of six**, so that small stages write a third of the files and copy the missed vertices a third as often. Components
  took 4.6, 4.7, 4.7 and 4.8 s against a median of 5.3, but also 6.3 and 8.6, and over 8 in both runs to warm up. Shortest paths was level, at 6.1 to 6.5. So few
  partitions leave shares by speed nothing to move, and the default stayed.

Keeping the giant with the indexes was only thought about. It is nearly the answer, and the stages left would be the very ones that scale worst.

That leaves [60 to 77% and 48 to 55%](../runs/scale-runs.md#from-16-to-200-machines); the higher figures owe something to a slower 16. The next thing to try is one copy of
the missed vertices for each node rather than each partition, with no table in between. Their two stages cost 1.3 s more than on 16, and 60% is 0.5 to 1 s away.

## Lineage's 213 seconds

A first run on 175 machines at `0253dbd`, with a loss, had taken 213 s, and one an hour earlier 96. To see whether the engine had got worse, we ran a build
from before that hour's changes (`947e416`) and a trial build from after them on the same 49 machines, one after the other, with 490 million rows. The
first runs took 70.7 and 60.4 s, and the later ones 28 to 30 and 23 to 24. On 203 machines `e47bb14` then took 75 s, with the same joins and bytes as the slow run. So
nothing is slower now. `0253dbd` itself was not run again; we put its time down to the machines, which were slow over the other programs too, and to the loss.
