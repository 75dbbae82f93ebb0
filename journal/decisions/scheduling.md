# Merge, fire the best first, and wait for no round

**Overtaken in part.** [A later entry](bounded-waste.md) bounds the waste, and builds the topological order that this one left out.

Without rounds a worker may fire a value that is about to improve, and everything that follows from it
is then done twice. We built the alternatives into this engine to see what each defence is worth. They
are in commit `de64317`, behind `ACCRETE_NODE_JAVA_OPTIONS=-Daccrete.variant=NAME`, and the next commit
removes them.

The runs in the first three sections are shortest paths with kept indexes, on four nodes of two threads that had a
machine of 8 cores to themselves, and every answer was checked against Dijkstra's. In the first two, the variants took
turns on three seeds, and each figure is a cluster's fifth query. Memory is the peak of the stage on all nodes.

## Merging and priority

A power-law graph of 32 million edges, of which Dijkstra's algorithm relaxes 31.7 million.

| | seconds | joins, millions | sent, MiB | memory, MiB |
| --- | --- | --- | --- | --- |
| `unmerged`: no sent-cache, and every improvement fires | 4.14, 4.21, 4.51 | 270 to 287 | about 2,000 | 150 to 152 |
| `first-come`: merged, in order of arrival | 0.58, 0.68, 0.70 | 48 to 52 | 96 to 101 | 178 to 179 |
| `no-horizon`: merged, best first | 0.54, 0.60, 0.60 | 32.0 to 32.1 | 71 to 72 | 211 to 213 |
| and within a horizon (kept) | 0.56, 0.59, 0.60 | 31.8 to 32.0 | 71 | 211 to 213 |

Merging saves five sixths of the joins and nineteen twentieths of the bytes. Priority saves a third of what is left and
a tenth of the time, for a fifth more memory.

A `union` set is merged at its senders in the same way. Order cannot save it a join, since each member fires exactly
once, so the oldest go first, in the partition that has most. Symbols are ranked by their first eight bytes.

## A barrier

In `barrier`, what a round derives fires only after the waves have found the whole cluster idle. It keeps
merging and priority within a round, so it is kinder to rounds than most engines that have them. The slow
node was stopped for 10 ms of every 20. On the haloes, Dijkstra's algorithm relaxes 3.6 to 4.0 million edges.

| graph | schedule | slow node | seconds | joins, millions | memory, MiB |
| --- | --- | --- | --- | --- | --- |
| power-law, 32 million edges | barrier | no | 0.64, 0.68, 0.75 | 33 to 34 | 213 to 214 |
| | kept | no | 0.56, 0.59, 0.60 | 32 | 211 to 213 |
| | barrier | yes | 0.98, 1.06, 1.08 | 34 | 213 to 215 |
| | kept | yes | 1.01, 1.04, 1.04 | 32 to 33 | 210 to 212 |
| haloes, 16 million edges, 900 snapshots deep | barrier | no | 2.19, 2.62, 2.69 | 3.8 to 4.1 | 121 to 128 |
| | `no-horizon` | no | 1.01, 1.10, 1.19 | 5.9 to 6.2 | 123 to 130 |
| | kept | no | 0.92, 0.93, 1.06 | 4.6 to 5.0 | 121 to 130 |
| | barrier | yes | 4.74, 4.96, 5.61 | 3.8 to 4.2 | 121 to 128 |
| | `no-horizon` | yes | 1.40, 1.69, 1.71 | 6.1 to 6.5 | 122 to 130 |
| | kept | yes | 1.49, 1.49, 1.77 | 4.7 to 5.0 | 122 to 129 |

On a shallow graph a barrier costs a sixth, and nothing once a node is slow: that node owns a quarter of the facts
under either schedule. On a deep one it saves a sixth of the joins and takes two and a half times as long, or over three
times with a slow node.

## A horizon

Priority is local. A worker that has only poor facts fires them, which hardly matters when each has plenty of good
ones. We knew that small random graphs wasted joins, and took that for the worst case. Then we tried a grid, which is
what a road map looks like: its front is always thin, so workers ran ahead breadth first and corrections chased them.

Now waves carry the least rank that is pending or has just fired, and only facts within a window above it may fire
(`Horizon`). The window narrows when more than a fifth of the firings are overtaken, and widens otherwise, so it needs to
know nothing about the weights. Joins over Dijkstra's, and seconds, three runs each with weights up to 256:

| edges | random, without | random, with | grid, without | grid, with |
| --- | --- | --- | --- | --- |
| 250,000 | 6.0 to 6.8; 0.18 to 0.22 | 1.2 to 1.4; 0.22 to 0.27 | 37 to 38; 0.53 to 0.65 | 1.3 to 1.4; 0.27 to 0.41 |
| 2 million | 2.6 to 2.9; 0.14 to 0.18 | 1.2 to 1.3; 0.12 to 0.18 | 52 to 53; 2.4 to 2.6 | 1.3; 0.60 to 0.63 |
| 16 million | 1.2 to 1.3; 0.52 to 0.59 | 1.05; 0.47 to 0.49 | 26; 10.9 to 11.3 | 1.3; 2.2 to 2.3 |

What went wrong on the way:

- The first version took the least *pending* rank. The best facts are often in transit, so it jumped to and fro, and it
  dropped the window whenever nobody was held. Grids still joined 6 to 17 times too much.
- Waves were hurried only while a worker was held. The wave that released them all was followed by the usual pause
  of up to 12 ms, which made the large grid take 3.3 to 3.8 s.
- Waste shows only afterwards, too late for a small graph that explodes. So for half a second the firings of one wave
  may only grow by half. That costs a power-law graph of 64 million edges about 0.03 s in 0.95. Clusters of more than 32
  nodes, whose waves are slower, start with no horizon and get one if they see waste; that case was not measured. Now [every cluster starts so](one-of-each.md#small-mechanisms-switched-off).

At first it applied only where lengths are added. Labels that are handed on unchanged would be spread one window after another,
each through the graph's whole depth. It is dropped if the front keeps moving back, as with negative lengths, and does not
narrow for a mere trickle of waste, which is cheaper than waiting.

## When the best fact is the wrong one to fire

**Problem.** We ran other `min` and `max` recursions over graphs of 2 million edges. Longest paths through 300 layers joined each edge 100
times, and widest paths over a grid 49 times. A longest path's best value is the one that has run furthest ahead, so every correction
went through the whole graph alone. Widths had no horizon, because they are not sums.

Joins for each edge, on 3 nodes of 2 threads, one run each. The machine was too busy for the seconds to mean much. A dash was stopped after 6 s.

| order | horizon | longest, strict layers | longest, a tenth skip layers | height of merger trees | widest, grid | least label, trees |
| --- | --- | --- | --- | --- | --- | --- |
| best first (before) | no | 100 | 111 | 3.0 | 49 | 4.1 |
| best first | yes | - | - | - | **1.1** | 2.5, in three times as long |
| worst first | yes | - | - | - | - | - |
| as they became pending | no | 45 | 51 | 3.4 | 50 | 5.9 |
| oldest key first | no | **24 to 31** | **24 to 35** | **2.9** | 51 | 5.3 |
| oldest key first | yes | 2.2 | 2.9 | - | - | - |

Now every recursion that computes its values starts with a horizon. If its front keeps moving back, the values must be improving along the way, and it
fires the oldest key first. No sign or operator is examined, so negative lengths under `min` get the same. Labels that are handed on unchanged are as before.

**The aim of twice the fewest joins is missed for longest paths.** Oldest first with a horizon comes close on layers, but took no less time there, and on trees
its window shrank to nothing, since their waste is not of a kind that waiting cures. Without one, workers waste joins mostly when they have nothing better to
do. The exact cure is to count each key's predecessors and fire it when all have arrived. That needs a pass to find what is reachable and one to count,
so three joins an edge, which would triple the cost of the trees that analysts have. It was not built. The variants are switches in `09ef29f7`. [A later entry](bounded-waste.md) builds it, for recursions that are seen to need it.

## Between queries

Forty shortest-path queries on 100 million edges, submitted at once, all finished, but the *first* took 76
seconds and the last 91. A recursion from one source scans nothing, so each was let in as a lookup, up to
the limit of 32, which would also have kept real lookups out. No plan tells the two apart. Now a stage that
passes four million rows when the heavy places are taken is ended and queued. The first then
ended after 35 seconds and the last after 83.

At first only rows that were joined or stored counted, so a long `range` under a filter stayed light for ever. Every row that passes
through a step now counts a little. Of 14 such queries from one analyst, 8 ran and 6 were queued.

### Lookups beside heavy queries

On a quiet machine of eight cores, with four nodes of two threads, the slowest 1% of lookups took 14 to 17 times
the idle median beside two heavy queries. We believed that each hop waits for a heavy step. One run each, in
milliseconds, on a day when the idle medians were 18 and 50:

| heavy stages, while a light one shares the worker | read: median, 99th | walk | a heavy query |
| --- | --- | --- | --- |
| there are none | 42, 83 | 142, 223 | |
| take steps a sixteenth as long | 104, 216 | 426, 712 | 5.3 s |
| and rest as long as they work | 59, 124 | 225, 337 | 10.8 s |
| and rest three times as long | 53, 113 | 210, 322 | 11.7 s |

Short steps alone leave most of it. A hop also passes through two network threads, and a lookup through waves,
commits and fsyncs, and all those were waiting for a *core*. So heavy stages now rest (`Courtesy`), in proportion
to the light stages beside them, which leaves them the share that equal turns would. A lone query is not affected.

The first row is the floor, and it is near the aim by itself. A profile gave about 42 ms of processor time for
one lookup, over all nodes: a quarter in workers, a fifth in waves, a sixth in creating and syncing 48 small files, and 3%
in planning. Waves are now spaced further apart the more stages run. Two things did not help the ratio: spinning only when
the last spin had paid, and keeping the files in memory. [Gathering a small answer](lookups.md) later halved the times, and left the ratio too.

## Credit as a window

This came before the horizon. The waste on small inputs comes from workers that run ahead of a slower one, and credit already limits how far
they can. Shortest paths on 4 nodes of 4 threads, at a load of 38 to 54, three runs or more of each; millions of
joins, then seconds:

| window to each node | 6M edges, power law | 12M, mostly uniform | 48M or 100M, power law |
| --- | --- | --- | --- |
| 1 MB | 8 to 11 | 18 to 22; 0.64 to 2.0 s | 50 to 52; 103 to 106 in 0.76 to 0.88 s |
| 1 MB, flushing at every step | 7 to 9 | 18 to 22; 1.0 to 1.5 s | 50 to 51 |
| 256 KB, flushing at every other | 7 | 14; 0.62 to 0.98 s | 48 |
| 128 KB, flushing at every step | 6 to 7 | 13 to 14; 0.54 to 0.77 s | 48 |
| **128 KB** (kept) | 7 to 8 | 14 to 16; 0.49 to 0.87 s | 100 to 104 in 0.71 to 0.88 s |

We expected flushing to matter, and it hardly does. The narrow window applies only to stages that fire a `min` or
`max` store. Clusters of 32 nodes or more had one as narrow already. It was not measured over a slow network.
