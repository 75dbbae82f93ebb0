# Direct links or two hops

**Problem.** Facts go from every node to every other. With direct links that is N - 1 bulk connections out of each node
and as many in, and a thin frontier becomes N - 1 tiny writes. The design notes (not our measurement) could not even
connect a full mesh of 289 machines, while a grid worked and was faster for small exchanges from 16 machines up.

**What was built.** `base.routing.Router` sits between the engine and the sockets. It lays the nodes out in a square and
sends a frame along the sender's row, then down the destination's column. It has no thread and no queue. A relay hands the
frame to its own link, which already bounds what waits and writes all waiting frames with one system call, so a row's
frames for one destination share a write. Only facts are relayed: heartbeats and waves go through trees, copies go to a
few followers, and none of them should depend on a third node. A lost relay is lost frames, and so a new epoch.

Nodes that are down keep their cells, and the opposite corner stands in. Numbering only the live nodes would shift every
later node by one cell after a loss, and make the cluster dial new links during its recovery.

## Measured

One process a node on one 32-core machine, over loopback, with the real transport and a throwaway driver. In a round each
node sends one frame to every other and waits for all of its own. Milliseconds a round; one run each, on a machine that
was doing other work, so differences under 2x mean little.

| nodes | route | first round, with dialling | 64 B | 1 KiB | 4 KiB | 16 KiB | 64 KiB | open files a node |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | direct | 124 | 0.8 | 1.1 | 1.3 | 1.7 | 3.8 | 56 |
| 16 | grid | 101 | 0.7 | 1.1 | 1.8 | 2.3 | 4.6 | 38 |
| 64 | direct | 781 | 7.1 | 7.3 | 10 | 42 | 63 | 152 |
| 64 | grid | 722 | 11 | 25 | 38 | 27 | 81 | 54 |
| 100 | direct | 691 | 10 | 11 | 16 | 56 | 64 | 224 |
| 100 | grid | 1,363 | 13 | 23 | 23 | 42 | 117 | 62 |
| 196 | direct | 4,609 | 91 | 125 | 91 | 147 | 226 | 416 |
| 196 | grid | 3,174 | 41 | 54 | 65 | 132 | 401 | 78 |

We first set the switch at 64 nodes, expecting the grid to win there as in the design notes. On loopback it did not win
until 196. The defaults follow the table: direct up to 128 nodes; up to 256, frames of at most 8 KiB are relayed; beyond
that all facts are, because the number of links is then the limit. That last threshold is a judgement, not a measurement.
`RouterTest` checks that 1,000 nodes use at most 2 sqrt(N) links each for facts.

A relay only moves bytes. Merging facts there was built and measured on 200 machines, beside direct links, and did not
win: see [scale.md](scale.md#three-ways-to-route).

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
