# Iteration by steps

**Decision.** A recursion may aggregate or negate its own relations if a counter rises. Each step is planned as an ordinary stratified program over the tables of the last few.
Ten steps of PageRank take **1.25 times as long as DuckDB**, where the aim was half as long. The first version took 2.4 times as long.

## The problem

PageRank, label spread and strongly connected components could not be written. [Keys that finished relations put in order](sums-along-trees.md) do not serve, since a graph has cycles, and a step makes its own groups.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Unroll the text | The number of steps must be known, and each stage would plan all of them. |
| Countdowns, with the counter as a key | Every step is held at once. Groups must be known beforehand, so nothing can stop on a test. Programs whose counter a finished relation binds still run this way. |
| Steps inside one stage, released by waves | It spares a seal for each step, but changes the termination and recovery protocols. |
| Layers, as for plain cycles of keys | The planner replays every earlier layer, so no table can be dropped. |
| **A program for each step, and a mark for each finished one** | Chosen. Stages, recovery and the stored format did not change. |

## How it works

- **The counter is taken out.** A step's number is written into its rules, so its relations have no counter, tests of it are decided at once, and the passes see the true sizes and bounds of the last step.
- **The planner stays stateless.** An empty table's name records a step that is finished and free of errors. Resuming from the latest tables alone would be wrong: after a loss, it could pass over a step that had not been checked.
- **Errors are checked at each step,** since its inputs are gone afterwards. An error that was met and cleared has its rule checked in every later step, because reports name only the rule.
- **What outlasts a step is a rule too.** Later rules' tests of the counter, and their other atoms of the recursion, guard a copy of each step. A negation may guard only atoms: two that guarded each other would both lose their rows. Sixteen copies are merged into one, so 300 steps hold at most 40 tables.
- **A crash costs one stage,** or the rebuilding of uncopied tables, whose inputs the catalogue keeps. If both copies of a step are lost, all steps are derived again.
- **An endless counter** fails after 1,000 steps, unless the text bounds it. So the remedy is a test that the language already has, and no setting.

The reference evaluator knows no step's number. It applies the rules as written to all steps at once, with finished reads seeing the last round, until nothing changes. It shares with the engine only which atoms may still grow.

## Measurements

One node with 3 threads, on 3 cores of a machine whose load was 20 to 50 on 32. The graph has a power law, 30 million edges and 1.2 million vertices. Builds and DuckDB took turns, though not on an idle machine.
DuckDB held the edges in memory, and ran one join and one grouping for each step. Its sums are not exact, and agree with ours to 13 digits. Each time includes the degrees.

| ten steps of PageRank | seconds |
| --- | --- |
| the first version | 33.7, 33.0, 31.8 |
| today | 17.9, 17.3, 16.6 |
| DuckDB | 14.3, 13.3, 13.3 |

In the first version, a third of the time went into each group's limbs, which lay in a second array behind a cache. These are the changes, from single runs at different loads:

| change | a step's sum, s |
| --- | --- |
| none | 2.2 to 2.5 |
| Values of like size are added in 128 bits beside the group's key, and are sent as one row in place of about four. This replaced `LimbWindows` and `TermCache`. | 1.7 to 1.9 |
| Repeats that are adjacent are dropped without hashing, and columns that a unique key determines are left out of the rows. The two were not timed apart. | 1.2 to 1.4 |

A `sum` over few groups took 0.57 to 0.61 s before and 0.55 to 0.77 s after, and a `stddev` 0.67 to 0.74 s and 0.65 to 0.72 s.

A step of 50 rows takes two stages and about 75 ms: 300 steps took 25 s, and 1,200 took 86 s. `strong-components` took 13 s on the same graph, in one run.

## What stands in the way

A quarter of the processor time goes into finding each edge's group, which misses the cache twice in a table of about 50 MB for each worker. Sealing the partial sums and the ranks takes a sixth, and the scan and the join a tenth.
The second stage and the pauses between stages take 0.25 s of each step. Even with free lookups, a step would take about as long as DuckDB's.

Twice DuckDB's speed needs each vertex to pull its terms along an index by destination, which leaves no partial sums. That needs the last step's ranks once on each node, and today a broadcast table has a copy in every partition.

## Wrong guesses

- Starting rows were first all derived beforehand, with their counter. For `strong-components` that copied every edge once more, in 1.5 of its 13 s. A rule whose step is a constant now runs in that step.
- A step's error checks first ran after it, and derived again what the step had just dropped.
- We expected LDBC's ranks to nine digits. Its directed answer is that of about 40 steps, not 14, and its undirected one took the damping in single precision. Ours differ by at most 1.3 in a million, and LDBC allows 100.
- `why` could not replay a merged column in a recursion that also aggregates: the keys to replay depended on the replay. Random programs with steps found that.
