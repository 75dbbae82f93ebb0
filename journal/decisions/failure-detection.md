# Noticing a lost node

**Overtaken in part.** A silent node is now [waited for](remedies-that-cost-less.md) during a query, and a broken link is [resumed](resumed-links.md).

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
  back, later losses cost 3.3 to 5.4 s and not 1.6 to 2. Some still did, when
  the same node was stopped again; the roll call ended that. A node that is evicted again waits 1, 2, 4 up to 30 s.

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

## Real processes, before the roll call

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

## The roll call

With the above, a query of 0.3 s took 2 to 5 s with a silent loss, nearly all of it waiting. One limit cannot suit every case,
because being wrong has no one price. In an idle cluster, or under an hour's query, waiting 1.5 s costs nothing that anyone sees. In a
large one an epoch is dear, and some node is always stalling. So the design above is untouched, and a second one runs beside it when waiting costs more than being wrong (`RollCall`, `Vigil`):

- **When.** At most 33 nodes, on three hosts or more, while the oldest unfinished query is under 24 s old.
- **How.** The leader calls on every member each 20 ms, or twelve times in a limit if that is rarer. The limit is a sixteenth of that query's age, or four times the worst late answer
  or stall of its own (halving every 10 s), and at least 250 ms, which outlasts one TCP retransmission.
- **The leader too.** Each call names the limit, and the other coordinators hold the leader to it. Its successor inherits the limit and the silence, and
  evicts it in its first epoch and not in a second.
- **Never the last copy.** There is no haste unless every partition has two whole copies and only one host is late. Trouble that is general is left to the slow detector.

`bin/benchmark --rows 16M --threads 2 --memory 3G --repeats 4` on one virtual machine of 8 cores, `11adcc9` and its parent in turns, seeds 101 to 103.
Every answer was exact.

| seconds: range of 12 runs | no fault, with the roll call | a silent loss, before | with the roll call |
| --- | --- | --- | --- |
| lineage (leaving out the runs that build a second index) | 0.77 to 1.20 | 2.68 to 5.99 | 1.10 to 1.96 |
| components | 0.24 to 0.48 | 0.64 to 4.53 | 0.50 to 0.86 |
| shortest paths | 0.15 to 0.30 | 1.78 to 4.96 | 0.48 to 0.66 |
| geometric mean of medians, by seed | | 3.05, 3.28, 2.85 | 0.86, 0.81, 0.69 |

At `eed50ad`, three more seeds gave means of 0.75, 0.83 and 0.78 s, against 0.40, 0.42 and 0.49 with no fault. With `--loss crash`, a killed
node cost 0.07 to 0.22 s by `lost_seconds`, and a killed leader 0.37 to 0.74. That run's mean was worse, 1.38 s, probably because each victim comes back
as a cold JVM; its fault-free mean was 0.59.

Where the rest goes, from twelve traced losses at 32 million rows on a busy machine:

| | milliseconds |
| --- | --- |
| silence, to the verdict | 250 to 259; for the leader, with its election, 312 to 409 |
| committing the epoch | 5 to 9; under a new leader 10 to 43 |
| restoring checkpoints | 2 to 58 |
| committing the rewind | 3 to 9 |
| waiting for the answer's second copy | never seen |

What remains is redoing the lost work, and finishing on three nodes. Nothing there seemed worth a change but [the client's own wait](client.md).

**Wrong evictions.** The main job on 8 million rows, 15 queries a cluster, with the cluster pinned to 4 cores that others also used:

| | worst delay, ms | evictions or elections |
| --- | --- | --- |
| 4 nodes of 4 threads | 137 | 0 |
| 8 nodes of 2 | 150 | 0 |
| 16 nodes of 2 | 318 | 0 |

We expected a fixed 250 ms to fail here. Run later on the first and the last of these, when workers also had a lower priority, it did not: neither form evicted anyone.
The margin is kept for the delays over 250 ms that were seen, but these runs do not show that it is needed.

**A wrong turn.** At first, a node that answered within 125 ms of its eviction always counted as misjudged, and raised the limit. The benchmark resumes its victim when the query ends, which can be
that soon, and the next six losses cost 1.3 to 1.5 s. If the query has finished without the node, haste paid; so now only a return during a query counts.

**The price.** A node that really freezes for over 250 ms, out of the blue and during a young query, is evicted where it used to be waited for. That costs the query an epoch, and the node is back within a second, or
after its back-off if it does so repeatedly. And lookups that run beside an old query still wait 1.5 s.

## A starved host

At 1,000 nodes, twelve nodes of a host that had a third of its time stolen were evicted, each "silent for 6 s". To repeat that cheaply, we
ran 100 nodes on four hosts, where the limit is 1.5 s, and pinned one host's 25 to two cores. Three things came out.

**The nodes did stall, for up to 3.3 s.** We had guessed at handshakes, or heartbeats queueing behind data. The JVM's log showed collections,
with about four fifths of the longest pauses spent waiting for the last thread to stop. A profile of just those waits found threads clearing large arrays and
pages: work that cannot be interrupted, by a process that has a twelfth of a core. The engine's own pages are now cleared by the C library, which the JVM does not wait for. The
arrays are not, so such a host still has such pauses.

**The leader miscounted their silence.** An accused node passed its silence on to its host-mates, so that a lost host costs one epoch. But it also
passed on what it had inherited. On a host where somebody is always late, one starting time went from node to node for ever, and once it was
old enough any node that took 200 ms to answer went. The nodes had probably never been silent for 6 s. Now only an accusation's own silence is passed on, and only if nothing has
been heard of the host since.

**Separate stalls were added up as one dispute,** if each complaint came soon after the last. The simulator showed this once the other was mended.

| | before | after |
| --- | --- | --- |
| `MembershipTest`: five nodes of a host stall for 0.4 to 0.8 s at a time, for 20 s; epochs | 29 with only the disputes mended, 10 with only the inheritance | 0 |
| the pinned host: evictions | about 18 in four minutes, and 15 in three | 0 in four |
| there, pauses over 0.5 s; the longest | 177 and 109; 3.3 s | 107; 2.7 s |

Patience, which grows with the delays that are seen, does the rest. The last column was measured before the change to clearing.
It was not enough: at 1,000 nodes another starved host [was evicted for another reason](scale.md#1000-nodes-again).

## The leader's links

Three things made every node and the leader dial each other. `ControlLinksTest` counts the peers that the busiest node has used in the last three seconds.

| peers, among 500 nodes and 1,000 | before | after |
| --- | --- | --- |
| all nodes start at once | 500, 1,000 | 334, 342 |
| the tree's lowest links are held up for 4 s | 500, 1,000 | 330, 396 |
| a coordinator's host is lost | 468, 833 | 86, 88 |
| all nodes restart at once | 500, 1,000 | 341, 380 |

- **Hellos.** A new node knows only the coordinators, so it must dial them, and it did so ten times a second. Workers now take random turns, about 80 a second in all, and
  are admitted in eight groups. The price is that 1,000 nodes need 12 s to form, and one that returns waits 6 s on average.
- **Probes.** The leader takes up suspicions about 32 nodes in each quarter of the limit, and 64 host-mates and children (`Allowance`). The rest are repeated anyway. A loss of
  hundreds of nodes at once now takes several epochs: nine, in simulation, for half of 1,000. Probing through members was considered and not built: it only divides the links by the fan-out, and the leader would be taking another's word.
- **Orphans.** The tree was ordered by address, so nearly all relays were on two hosts, and losing one left 800 nodes to turn to the leader. Relays are now on different hosts, and a node
  whose parent is silent goes by way of its parent's sibling.

The restart was a surprise: with all that done it still gave 676. The new processes answered probes meant for the old ones, which therefore went on being probed.

## One detector again

The roll call was removed in `6ec190c1` ("Keep one failure detector"), with 537 lines. It served clusters of up to 33 nodes, for
a query's first 24 s, and so never the job that matters. A silent loss in a query of under a second costs about 1.5 s more again;
the table under [the roll call](#the-roll-call) has both. An operator who wants the old speed can set `--failure-timeout 250ms`,
which lacks the roll call's care for the last copy and for general slowness. [Other policies](one-of-each.md) went with it.

## A leader that hears nobody

In an outside check on 24 machines, a leader was paused for 49 s and then elected again. Within a second it evicted all 23 healthy nodes, whose answers were queued
behind its own backlog, and readmitted them 15 ms later. By then it owned every partition, and queries crawled for minutes. So while more than half of the
members are suspected at once, each is now probed for four timeouts. A refused connection still counts at once. Never evicting a majority was not an option,
since a rack can really be lost. Unit tests hold the rule; the simulator has no drill in which a leader's inbox is that slow.
