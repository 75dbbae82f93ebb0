# When rows leave a node

**Overtaken in part.** [Relays now gather more rows](gathering-at-relays.md), checkpoints are packed, and a slow receiver asks for fewer packets.

## The question for real machines

On 200 machines, shortest paths sent 820,000 packets from each, where one on each link for each layer would be 25,000. A packet costs 0.2 ms there, and next to nothing on loopback.
So only machines can say how long rows should be held, and what each change gains. 64 machines are the fewest that have relays and some slow machines.

## The problem

Four mechanisms decided when to send, and the two that had the rows were the ones that gave way. A worker held rows for half of its share of the frontier, but flushed after 2 ms in which nothing arrived, and at every wave.
So it was the links that gathered. They joined frames into packets, but each frame still had a batch of a few rows for each partition, and a slow machine paid for every batch.

## What is built

- **A wave no longer sends.** It packs the held rows into batches, which count as in transit, so termination and generations are as before. It sends only if it bounds the ranks that may fire, since a held row may then be the best of all.
- **The longest wait is 2 ms for each node,** and at most a sixteenth of the stage's age. So the share decides, and the timer is only a bound.
- **The receiver sets the pace, with no message for it.** Rows that pile up at a slow node still count as circulating. The others then take longer to gather their share, and send it fewer and larger frames.
- **A node's workers send together** (`Departures`), in one frame for each receiver. Credit rides in those frames.
- **Rows go round a relay that is behind.** The grid has two corners between any two nodes, and a sender's unreturned credit says which has the backlog. That needs no epoch and no new link.
- **Waves are rarer in large clusters,** up to 100 ms apart in place of 13, since no row waits for them now.
- **Links rest only after frames that are relayed as bytes.** The budget of packets stays as a bound on those, and on many stages at once.

## On 64 machines

The deep forest with 9.6 billion edges, seed 6107, on machines of two cores, with TLS. These are single runs on one warm cluster, a minute apart, and every answer was exact. The switches are in `2385fcd5`.
"As before" is this build with the old rules switched on. Packets and megabytes are the mean machine's, in the recursion alone.

| shortest paths | recursion, s | whole query, s | thousand packets | MB | sending, % |
| --- | --- | --- | --- | --- | --- |
| as before | 67 | 76 | 238 | 1,173 | 34 |
| three quarters of the share | 52, 51 | 62, 62 | 97, 94 | 1,033 | 23 |
| the same, and round slow relays | 44 | 55 | 91 | 1,049 | 26 |
| **half of the share, and round slow relays** | **44** | **53** | 108 | 1,054 | 29 |
| a fixed tick of 20 ms, and round slow relays | 49 | 58 | 94 | 1,039 | 24 |

We did not time the shared frames, the riding credit and the rarer waves each by itself.

| | as before | held |
| --- | --- | --- |
| the flood of components: seconds | 115 | 107 |
| its megabytes; thousand packets | 4,742; 376 | 2,983; 180 |
| its share of the processors, computing and sending | 70% | 48% |
| all of components, seconds | 281 | 282 |

The flood's frames became large enough to skip the relay. **Its time hardly fell,** because two slow machines had no idle time in it, while the mean machine idled for 43%. Only moving their work can gain that.

Lineage took 70 s with no rests on links, and 64 s with them, but the first had two epochs. Its sets are relayed as bytes, and their two recursions sent 54,000 packets against 25,000. So those frames keep their rests.

[On 200 machines](../runs/200-machines-with-tasks.md) each machine then sent 220,000 packets in shortest paths, where it had sent 820,000.

## Wrong guesses

- We expected a fixed tick to win, as it does in a plain program. It lost by a tenth, and it would need a figure for each kind of machine.
- Three quarters of the share sent fewer packets and was no faster. Where hops are slow and packets cheap it is slower: `SWEEP_AMONG_RELAYS` took 67 ms a layer, where 60 are allowed.
- The wait first began with the first buffered row. A busy worker then flushed every 2 ms early in a stage, and `MANY_LINKS` counted 11,295 packets where 6,000 are allowed. It now begins when the rows would first have left.

## What is left

[A later entry](gathering-at-relays.md) packs the checkpoints, and lets a slow receiver ask for fewer packets.

A profile of two machines shows 76% of the node's own time in its workers, and under 6% in packing and relaying rows. A fact costs about 870 ns, and a quarter of that is misses of the cache and of the page tables in the index and the state.
Checkpoints are 400 of the 1,050 MB.
