# How wide a flood is, and what becomes of its contacts

**Overtaken in part.** A large flood now [narrows with the root of its keys](large-cells.md), and [begins with scouts](scouts.md).

## The problem

[The flood](flood.md) kept a 256th of the keys pending from start to end. Three things followed.

- Paths with random directions took 5.0 s against 2.9 s at `d8849938`. They left 0.42 contacts an edge, and took hundreds of hops for cells that died at once.
- On the realistic graph over a third of the edges become contacts. With 112 partitions, as 8 machines have, those were flooded in their turn. In a trial with a wide start that made 13 stages.
- Rows in transit did not count towards the width. We reasoned, and did not measure, that hops of 50 ms on 200 machines would widen the later levels until nearly every vertex was a centre.

All figures here are from four nodes of one thread on five cores of a machine with a load of 30 to 70. Each is one run. Processor seconds varied by a third between runs, so the bytes and the counts say more.

## The width

With a width F and u keys left, a hop ends about F²/u cells on paths, and labels F keys. The fewest cells for a given number of hops come from F in proportion to the root of u. Cells times hops are then 4 times the keys, against about 7 for a constant width.

| option | result |
| --- | --- |
| F falls as the root of u (**chosen**) | Beginning at a 128th, the forest's contacts, of 50 million edges, fell from 28 to 17 MB written. It now begins at a 100th. |
| F is at least a twelfth of the centres so far (**chosen**) | With the above, random directions took 98 hops for 346. It was not run alone. |
| A wider start on small graphs and large clusters, up to a 32nd | It saved hops (178 for 264), but the realistic graph then broadcast 31 MB for 13, and the forest 12 for 6. A constant is simpler, and was no slower. |
| A slow start (**chosen**) | See below. |

The first wave used to admit a quarter of the width. Where there are many routes, a few cells reach the full width by themselves.

| first admission, on 40 million realistic edges and 56 partitions | MB broadcast for the best seeds | processor seconds of the query |
| --- | --- | --- |
| a quarter | 49 | 40.3 |
| a hundredth | 36 | 35.3 |
| a thousandth | 31 | 34.0 |

It is now a 256th. A flood that has spilled still begins with a quarter, since each of its waves may cost a pass over the disk.

## Contacts

| option | verdict |
| --- | --- |
| Flood the contacts, as before | Ten stages and 30 processor seconds, for 18 million contacts among 0.9 million cells. |
| Unite a sample on every node, and keep only the contacts that it does not imply (**chosen**, `ContactFiltering`) | Two stages and 8 processor seconds. The best seeds then take 6 for 3, since about five contacts a cell are left and not one. |
| Each node keeps a spanning forest of its own contacts | Not built: it leaves a contact for each cell and node. |
| Drop implied contacts during the flood | Not built: one partition's contacts close hardly any cycle, and sharing them would tie the partitions' checkpoints together. |

The sample goes by position and not by hash, so that it is likely to hold every pair that meets often.

## Random directions

A quarter of the vertices have no edge into them, but 42% became centres, since the cursor cannot tell which those are. The planner now charges twice as much for a centre, and so floods such a graph both ways.

| 20 million edges, processor seconds | first run | repeat |
| --- | --- | --- |
| `d8849938`: four threads for 21.6 and 15.1 s | about 86 | about 60 |
| one way, 112 partitions | 60 | 61 |
| both ways, 56 partitions | 62, of which the index 14 | 31 |

The first row and the last include compiling the code, and the second does not. **The wrong guess** was that the width alone caused the regression. Widening took the query only from 34 to 31 processor seconds on 24 partitions.

## Stars

A forest of stars looked like a small world, because its hubs are large. `AfforestSampling` now also wants three links to a vertex. Inward stars of 20 million edges took 6.1 s for 11.1.

## All together

First runs on new clusters of 8 nodes with two threads and TLS, in turns, from the same files of 20 million edges. The digests agreed.
The nodes shared five cores, on a machine whose load went from 140 to 500, and much of each run is compiling the code.

| seconds | `d8849938` | `4aa94659` | with these changes |
| --- | --- | --- | --- |
| random directions | 21.6, 21.5, 29.8 | 25.1, 23.5, 35.4 | 16.4, 19.2, 27.5 |
| realistic graph | 9.8, 10.0, 14.1 | 7.7, 9.9, 11.0 | 7.0, 13.6, 10.8 |

Random directions were quickest with the changes in each turn. **On the realistic graph these runs show no gain** beyond the noise. Neither was timed with a core for each thread.

## What is left

The profiles of the flood and of shortest paths are flat. Finding keys in the index is the largest part, at 10 to 17% of a query's processor time. The firing queue and the ordering of offers take 4 to 8% each, and sorting contacts that need no order takes 4%.
Uniting the contacts still has one thread on each node. Nothing was done for [an index beyond the page cache](rows-by-cell.md).
