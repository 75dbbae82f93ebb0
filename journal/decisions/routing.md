# Direct links or two hops

**Overtaken in part.** [Departures](departures.md) now decide when rows are sent, [relays gather more](gathering-at-relays.md), and a broken link is [resumed](resumed-links.md).

**Problem.** Facts go from every node to every other. With direct links that is N - 1 connections out of each node
and as many in, each with a trickle. On 197 machines a node sent 160,000 packets for one shortest-paths query, of under
a kilobyte each, and the kernel and the tunnels took five times as long over them as the worker took over the facts.

## What is built

- **A grid** (`base/routing`). Up to 48 nodes send directly. Beyond that a frame goes along the sender's row and
  down the destination's column, so a node has about 2 sqrt(N) links. Only facts are relayed, and a lost relay is only
  lost frames. Nodes that are down keep their cells, or one loss would have everyone dial new links in mid-recovery.
- **Merging at the relay** (`Relays`). Rows for a `min` or `max` store go to a worker at the corner, which passes them
  through its sent-cache. It sees a whole row's facts for one column, so keys repeat again. Other rows pass as bytes.
- **Links that rest** (`Rest`). After a write, a link waits 10 microseconds for each byte, at most 2 ms for each link that
  the node has, unless 64 KiB gather first. A steady flow makes large packets, and a deep query's few bytes hardly wait.
- **Everything else goes through a tree**: heartbeats, committed state, waves, and also requests and suspicions
  (`Courier`). Links that are dialled for other reasons, such as joining or a probe, are closed when idle.

The simulator gives 40% of its small clusters the grid, and two in three a tree of fan-out 1 or 2, so its faults hit relays of both kinds.

## On 197 machines

Shortest paths over 2 billion edges, index kept, on machines of one core. One cluster, in this order within each group,
with the settings switched between queries. Packets and megabytes are the median machine's, with acknowledgements.

| route | longest rest | also | seconds | packets | MB |
| --- | --- | --- | --- | --- | --- |
| direct | 3 ms | | 36.0, 33.9, 32.0 | 155,000 | 150 |
| relay passes bytes | 3 ms | | 21.8, 22.3 | 97,000 | 255 |
| relay merges | 3 ms | | 20.6, 19.4, 19.7 | 83,000 | 180 |
| relay merges | 12 ms | 4 times the credit | 15.3 | | |
| relay merges | 30 ms | 16 times | 11.7 | | |
| relay merges | 80 ms | 16 times | 9.9 | | |
| relay passes bytes | 30 ms | 4 times, fewer waves | 15.0 | | |
| relay merges | 30 ms | the same | 10.5, 10.7 | | |
| | | and [shares by speed](placement.md#slow-machines) | 8.1, 8.4, 7.2, 7.4, 8.6 | | |
| relay merges | 60 ms | 8 times, shares by speed, a cache of 16 MB | 8.6, 6.4 | | |
| **relay merges** | **60 ms** | the same with a cache of 64 MB | 7.4, 5.5 | | |
| relay merges | 120 ms | 16 times, still fewer waves and flushes | 5.2, 4.9 | | |
| direct | 150 ms | 4 times, shares by speed, 16 MB | 20.3, 11.3, 12.7 | | |

The first of those last runs dialled 39,000 links at once, and a healthy node was evicted. Spacing the waves and the
flushes gained no more than the noise, and was not kept. On 16 machines the three routes could not be told apart
(4.0 to 5.7 s direct, 5.0 to 5.6 through relays, 5.6 to 6.0 merging). Nothing between 16 and 197 was run on real
machines, so the switch at 48 is a judgement.

**Wrong guesses.** We first counted bytes: a direct frame crosses once, so up to 256 nodes large frames went directly. A merging
relay was built then too, measured on 200 machines of two cores, found no faster (6.0, 4.9, 5.3 s against 4.4 to 4.6) and thrown
away. But it had kept a mesh's narrow windows, and wrote each frame at once. The cost was in packets, about 0.1 ms each, which
we saw only on dividing the kernel's time by their number. A trial on loopback had misled us the same way: there the grid
lost until 196 processes.

## Rows of whole hosts

1,000 nodes on 40 hosts made a square of side 32, so each row straddled two hosts, and that pair carried about 400
connections. Some lost so many packets in a row that TCP's timeout closed them, each closure began an epoch, and the first index
was never built. A row is now as wide as whole hosts, here one, so the first hop stays in the machine and the second is spread
over all pairs. The timeouts also grow with the cluster. The same query then ran without a broken link. We changed both at once.

## The transport underneath

Two nodes in one process, on loopback, warm:

| | plain | TLS (the JDK's) |
| --- | --- | --- |
| round trip of a 200-byte frame, including waking the waiting thread | 160 us | 81 to 112 us |
| 64 KiB frames on one link | 2.7 to 2.9 GB/s | 1.1 GB/s |

The round trip is thread wake-ups, not bytes: TLS came out ahead only because the machine was busier and its cores slept
less. One such link already fills most of a 10 Gbit network; nodes later moved to BoringSSL for the sake of its
handshakes ([scale.md](scale.md)).

A profile of lineage showed the network threads clearing memory: on a node with a small heap, Netty's default allocator
made a fresh buffer for each large read. With its pooled allocator such a node streamed 1.9 to 2.4 GB/s instead of 1.3 to 1.5.

TCP doubles its wait after each lost packet, so a connection that has sat out a partition stays quiet long after it heals.
On Linux a link whose data has gone unacknowledged for 4 seconds (8 for facts and copies) is closed, reported and dialled again. When
a link ends, the node also dials unasked: a refusal proves that the peer's process is gone, with no heartbeat to wait for.

With loopback taken down in a network namespace for 1, 3.5, 7, 14 and 30 seconds, the first urgent frame arrived 0.3 to 0.8
seconds after it came back. The first frame of facts took 0.4 to 1.3 seconds, but 3.1 after the 3.5-second cut, which is long
enough for TCP to back off and too short for us to give up. Packet loss was not tried: the kernel there has no `netem`.
