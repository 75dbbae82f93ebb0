# Noticing a lost node

A loss costs the time to notice it plus the time to redo its work. On real processes the second part
turned out to be 0.15 to 0.5 s, so for a silent loss the detector is most of the number. A wrong
eviction costs an epoch and some copying, and never an answer.

## The design

- **Refusal.** A connection that the leader finds refused means that the process is gone. It waits at
  most 25 ms for the rest of that host.
- **Silence.** Each node pings its children in a tree of fan-out 32 every 100 ms. After 375 ms without
  an answer it tells the leader, which probes for itself and evicts at 1.5 s. Only round trips count,
  so a node that can send but not receive is lost too, and is not let back in.
- **Disputes.** Nodes also probe, four at a heartbeat, the peers that they send data to. If two answer
  the leader but not each other, the one in more disputes goes.
- **Not blaming the healthy.** Pings are answered by an agent that does no query work. Silence is
  measured on a clock that stands still while the measuring node is paused. Late answers raise the limit
  to twice the worst delay lately seen, up to 6 s. A node that was evicted and proved only slow raises its own
  limit likewise. It first raised everyone's, and the benchmark showed the price: after one paused node had come
  back, later losses cost 3.3 to 5.4 s and not 1.6 to 2. [Some still do](../docs/performance.md#the-main-job), probably
  when the same node is stopped again. A node that is evicted again waits 1, 2, 4 up to 30 s.

Considered and not built:

| | why not |
| --- | --- |
| every node beats to the leader | 10,000 frames a second at 1,000 nodes, by arithmetic; the tree's busiest node hears 336 |
| relays report who is alive | a dead relay makes its whole subtree look dead. Relays report only who is silent, and the leader checks |
| gossip (SWIM) | an eviction must be committed by the leader anyway, and gossip would add rounds before it hears |
| phi-accrual | delays here are rare long pauses, not a distribution to fit; the recent worst is simpler |

## Simulated clusters

`MembershipTest`, in simulated time, on 40 hosts. The cluster is idle, so a killed process is noticed only
at the next ping; during a query its broken links give it away.

| fault | 200 nodes: evicted after, leader sent | 1,000 nodes | epochs |
| --- | --- | --- | --- |
| process killed | 94 ms, 11 KB | 94 ms, 13 KB | 1 |
| relay paused | 1,656 ms, 13 KB | 1,655 ms, 14 KB | 1 |
| node can only send | 1,630 ms, 14 KB | 1,630 ms, 15 KB | 1 |
| a relay's whole host loses power | 1,656 ms, 57 KB | 1,631 ms, 265 KB | 1 |

No other node was evicted. In a profiled run of 1,000 nodes with two loads, two queries and two faults, the
leader's own decisions took 0.5 s of processor in 9 simulated seconds, 0.17 s of it for the first placement.

## Real processes

Shortest paths over 30 million edges, struck half way. One run each, on a shared 32-core machine with a
load average of 30 to 90. "Evicted" is as a polling client saw it.

| 4 nodes | evicted after | fault-free | with the fault | `lost_seconds` |
| --- | --- | --- | --- | --- |
| worker killed | 113 ms; 140 ms | 0.63 s; 0.68 s | 0.99 s; 1.05 s | 0.39; 0.50 |
| worker stopped (SIGSTOP) | 1,573 ms | 0.87 s | 2.31 s | 1.72 |
| leader killed | 358 ms; 228 ms | 0.65 s; 0.80 s | 1.24 s; 1.22 s | 0.73; 0.69 |
| leader stopped | 1,558 ms | 0.99 s | 2.34 s | 1.73 |

| 8 nodes, 2 to a host | `lost_seconds` |
| --- | --- |
| a host killed | 0.53 |
| a host stopped | 1.83; 2.31 |
| the leader's host killed | 0.64; 1.14 |
| the leader's host stopped, first version | 2.89 |
| the same, now | 2.34; 2.17 |
| every node killed and started again | 3.6; 8.9 |

The wrong guess was that a new leader need only be quick about its predecessor. It then began to time the
predecessor's host-mate from nothing. Host-mates now inherit the silence of the node that was accused.

To look for wrong evictions, 24 nodes were pinned to 4 cores and given four queries at once, which took
71 s. No node was evicted and the epoch did not change.

We did not try a limit below 1.5 s. It would lower the headline number one for one, and evict nodes for
pauses that this limit rides out.
