# Components

## The problem
Passing the least label along links joins every link at least once each way, takes as many hops as
the graph is wide, and is quadratic on a path with rising ids. The target is at most 3 joins an edge
and direction, on any graph. Where the rules' shape proves that labels pass unchanged over symmetric
links (`Propagation`, `Symmetry`), the planner may find the components any way it likes.

Figures are from 4 nodes of 3 threads on a 32-core machine at a load of 30 to 60, with indexes kept.
CPU seconds are of all nodes. Joins are for each edge and direction.

| graph | propagation | cells by distance | cells by first arrival | giant set aside |
| --- | --- | --- | --- | --- |
| power-law, 32M edges | 0.5 to 0.6 s, 6 to 7 CPU s, 1.0 joins | | | 0.35 to 0.44 s, 4 to 6 CPU s, 0.07 |
| 900 snapshots of haloes, 16.7M edges | 6.3 s, 81 CPU s, 4.2 | 3.4 s, 42 CPU s, 3.4 | 2.9 s, 36 CPU s, 3.0; then 2.5 | |
| rising path, 10M edges | not run | 2.7 joins | 1.8 s, 22 CPU s, 2.6 | |

## Hooking was not built
Hooking each vertex to its neighbour of least hash shrinks a path by only 3 a round. On paper that
is 10 rounds of 3 stages for 10 million vertices, each with an index of its own, and 2.3 to 4 joins
depending on how much is special-cased. Growing cells from sampled centres shrinks it by 32 a round
and reads the kept index, so the same path takes 3 rounds.

## Cells by distance lost to cells by first arrival
The first version needed nothing new from the engine. A claim on a vertex was one number, with the
distance in its top five bits and the centre's hash below, merged by `min`. But claims improved: on the
haloes, a lower hash at the same distance or a late shorter way made vertices fire again. Any claim
would do, so stores got a `FIRST` merge, which fires once. It also made symbols ordinary, where the
packed hash had needed an election among symbols with the same hash.

`FIRST` is the only merge whose result depends on the schedule. The answer does not, but cells that
are lost grow back differently, so everything made from them carries their table's id in its name.

The step from 3.0 to 2.5 joins was the cost model: it took a probe's output to cost no more than
a scanned row, and so found the borders between cells with three joins an edge instead of two.

## The giant component
Cells cost at least 2.5 joins where propagation on a small world costs 1. The remedy follows
Afforest (Sutton, Ben-Nun and Barak, 2018): two links from each vertex connect nearly all of such a
graph, and the other links within that giant need never be read. The two are the least and the greatest
neighbour, since `min` and `max` stores give them for nothing. They are kept as an index. The
components themselves are not kept.

The search stops after 48 hops, so a long tail goes to the cells. At first only a mean degree of 6
set it off, which missed graphs with many leaves on a hub: they took 2.8 to 3.3 joins. Skew in the
sample now does too, and they take 0.5.

The first run pays for the two extra indexes: 3.9 s against propagation's 2.3 s on the power-law
graph. The neighbours are now picked after the main index is built, and from it, with no exchange.

## What is still slow or missing
- On deep, thin graphs every vertex is still exchanged about five times. One thread with union-find
  on dense ids is more than ten times faster there.
- A graph of symbols gets cells but no giant, because a sample holds only symbols' hashes.
- No snapshot shows a label until the last stage.
- With few seeds (one to 4,096 links) labels are simply propagated, so that a lookup touches only its
  own component. One seed on a very long path therefore pays for every hop.
