# Synthetic data, and the opponents that run on it

Figures are from one 32-core machine that was heavily shared (a load of 50 to 65). They are single
runs unless a range is given, and the same run varied by up to two times.

## Data that any machine can make any piece of

Two hundred workers must make two billion rows, and a lost worker's share must be made again. So there
is no random state: every choice is a hash of the seed, its purpose and a position.

- **The universe** could have been a set of independent small regions, one to a split. But haloes
  follow a power law, and the largest tree alone is far more than a split. Instead matter is a line of
  cells of 24 particles, a halo is a run of cells, and the whole history is one merger time for each
  cell. That is about 110,000 integers for two billion rows, so every worker computes all of it, and
  a split is a stretch of snapshots, as in a real simulation's files.
- **The graph** is R-MAT, so that results can be held against the figures in the design notes.
  It takes four levels from one table look-up. A hub's edges go to distinct vertices, which adds
  vertices; `hub-direction=spread` keeps those same edges and vertices without the hub, and is the
  fair thing to compare with.
- **Quadratic programs** (same generation, closure, points-to) get clusters of 128 ids, so that the
  answer grows in step with the input. That makes them wide and shallow; they do not test depth or skew.

What the universe lacks: haloes never split, ids are unique across snapshots, and particles are
listed halo by halo, which is kind to anything that keeps the input's order.

## One thread

The direct algorithms check answers and set the bar, so they get every advantage: dense ids in the
input's order, compressed rows, and for lineage a table of each particle's halo in each snapshot.
Tests hold them to the rules applied naively, and the benchmark's test to DuckDB and the engine.

| seconds, and preparation | 67 million rows | 2 billion rows |
| --- | --- | --- |
| union-find | 0.30 after 1.5 to 5.0 | 23.8 after 55 |
| Dijkstra with buckets | 0.90 to 1.00 after 3.5 to 5.6 | 44.8 after 193 |
| lineage | 0.24 after 3.5 | 7.9 after 83 |

The large runs had 12 threads to prepare with, and a hub of 50 million in the graph. They stream from
the generator. The graphs fitted a heap of 24 GB. We expected lineage to as well; it did not, and
ran in 40 GB. Arrays are indexed by `int`, so shortest paths stop at 2^31 edges, and all at 805
million distinct ids.

On the deep graphs union-find takes under 10 ns an edge (0.08 s for 10 million), because dense ids in
snapshot order put neighbours side by side. An engine that hashes sparse ids gets none of that.

## Are the peers handicapped?

67 million rows, 16 threads, data in memory. The figures in brackets are from the design notes, and are
not our own.

| seconds | components | shortest paths | lineage |
| --- | --- | --- | --- |
| one thread | 0.30 (0.70) | 0.90 (1.35) | 0.24 |
| DuckDB | 10.9 to 13.4 (18.1) | 4.7 to 5.1 (5.3) | 3.1 to 3.3 |
| Spark | 17.2 to 19.5 (11.5) | 7.6 to 12.0 (9.3) | 127 to 138 |

Only Spark's components are slower than in the earlier measurement, and they ran on a machine with
twice as much work as cores. The earlier lineage figures began from links that were already made, not
from particles, so they do not compare.

DuckDB's lineage was written three ways, and the step that finds progenitors timed three times each:

| | seconds |
| --- | --- |
| match every halo with a window over each particle's life (kept) | 1.8 to 2.3 |
| match every halo with two outer joins | 2.1 to 2.4 |
| match only ancestors, inside the recursion, as the rules do | 6.0 to 7.2 |

[The window later proved far slower](middling-stages.md#beside-duckdb) on deep and on realistic universes, and the joins replaced it.

So DuckDB does four times the matching that the rules ask for, and is faster for it. Spark gets the
same query and then a loop of about 900 small jobs. On the 900-snapshot graph DuckDB's label
propagation did not finish 2 million edges in 20 s; it has no cure for depth.

## Losing a machine fairly

The first benchmark drew the moment of loss from the fault-free time and kept that estimate. But
nodes speed up as they warm up (lineage went from 9.3 s to under 6), and four losses running fell
after the query had ended. Such runs were already reported as missed and not counted; now each also
lowers the estimate.

## The baseline

Commit `9022ad1`, on a quiet machine, 100 million rows on four nodes of four threads, seed 7. Medians with
a node lost silently: lineage 7.04 s, components 5.82, shortest paths 5.45; geometric mean **6.07**, worst
run 7.05. With no fault: 4.83, 0.87 and 1.29. All later speed work is measured against it, in
[performance-runs.md](../runs/performance-runs.md).

Taking turns with `1b8267a` on 64 million rows and fresh seeds, its means were 3.64, 5.02 and 3.74 s against
3.40, 2.73 and 3.03. The clear gain is lineage's, from a median of 6.24 s to 3.87. We had expected that commit's
change to the detector to end the slow later losses; they went only from 8 in 18 to 6 in 18.

## Thirty billion rows
`halo-graph` failed on the nodes from 3 billion rows: it kept four bytes for every cell of the universe, and made three more arrays of
that length for every block. Its history now repeats after 8 million cells, with other ids, and a block looks only at its own cells.

No direct algorithm can hold such data, so two generators work out answers from how they make it. `deep-forest` repeats one tile of
half a million haloes with other ids and weights, and shuffles all edges by a permutation that needs no memory; answers are summed tile by
tile. Lineage is checked in one pass from the last snapshot to the first, three snapshots at a time. Tests hold both to the direct
algorithms. A power-law graph has no such answer, so its runs are only compared with each other.
