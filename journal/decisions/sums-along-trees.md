# Aggregates and negation inside a recursion

**Decision.** A recursion may aggregate or negate its own relations if finished relations put its keys in order. It is lowered to ordinary monotone clauses and one new kind of store, the
*countdown*. Subtree masses take about twice as long as shortest paths over the same links. They are 2.7 times as fast as DuckDB if that must find each halo's depth, and **slower than DuckDB** if it is told.

## The problem

`total(h, m + t) :- halo(h, _, m), t = sum x : { halo(p, h, _m), total(p, x) }.` was refused. The way round, a closure, made about as many joins for each halo as there are snapshots.
A sum is not monotone, so a reader must know when it has seen everything, although rows arrive in any order, and twice after a fault.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Sums that rise, as `count` columns do | Each halo fires once for each change beneath it, so work grows with the depth. No negative term, mean or negation. Snapshots would show partial sums. |
| A stage for each level | 900 levels are thousands of stages, and the planner replays all earlier rounds at each. |
| Levels inside one stage, released by waves | It is general, and would serve counters too. But it is a barrier, it changes the termination and recovery protocols, and finding the levels needs a countdown anyway. |
| One counter for a whole body, raised as bindings multiply | It can reach zero early, when a child's row overtakes its parent's. |
| Hashes that cancel | It is exact only with high probability, and still needs each join's size. |
| **Tell each group how many rows to expect, and keep them as a set** | Chosen. |

A countdown's result is a function of a set, and its checkpoint is a suffix of a log. So generations, rewinds, waves and snapshots needed no change.

## How the general case follows from it

- **A binding that fails a test sends a miss,** so the expected number stays true. So does one that meets an evaluation error. The error check then decides whether that counts, as for any rule.
- **A key with many rows** counts its own bindings down, and tells its readers how many distinct rows it has. A join that multiplies bindings gets a countdown that adds up their numbers, and announces the sum to the next.
- **A merged column** becomes an aggregate over the values that its rules derive.
- **A cycle** leaves a group waiting, which its store reports at the fixpoint. Only then is the graph of keys built, to name the cycle. If a miss could come before a body has waited for all its keys, the graph is always searched.
- **Plain cycles** defeat counting, since nothing local tells when they have run out of rows. They are derived in layers of stages, and only if the data has them. Planning is quadratic in the number of layers.
- **One galaxy.** Magic sets leave alone a stratum that may fail, and this one always may. So restricting it is a rule of the language (`AskedKeys`), which depends only on the text. Whether a query fails thus still does not depend on the plan.

The reference evaluator knows no countdown. It evaluates the stratum again and again, with aggregates reading the last result, and finds cycles by depth-first search.
It shares with the engine the choice of keys, and so the definition of a cycle.

## Measurements

One node with 3 threads and 8 GB, on 3 cores of a busy 32-core machine, so times vary by a tenth. Ids are random, and 8% of the links go to a few busy descendants. Each time is a repeat, with the index by descendant built.
The index takes 1.4 to 2.7 s for 20 million haloes, for either query. The first sum after a node starts takes 12 to 13 s. These were not timed in turns on an idle machine.

| 20 million haloes, 100 deep | subtree masses, s | shortest paths beside it, s |
| --- | --- | --- |
| groups in a hash table | 8.5, 8.8, 8.8 | 3.2, 3.5, 3.9 |
| **groups beside the index, and their rows prefetched** | 6.6, 7.0 | 3.8 |
| the same, with `total` as a `min` column beside the index | 6.3, 6.5, 7.1, 7.1 | 3.1, 3.4, 3.6 |

The last row was a wrong guess. It spares a hash table, a probe and a sort, but firing best first costs as much. It was taken out, after the next table had been measured with it.

| 4.5 million haloes | subtree masses, s | joins for each halo | shortest paths, s |
| --- | --- | --- | --- |
| 100 deep | 1.8 | 4 | 1.0 |
| 900 deep | 1.9 | 4 | 1.2 |
| one halo with a million progenitors | 2.0 | 4 | 0.9 |
| 100 deep, with leaves in a rule of their own | 6.3 | 6 | |

DuckDB on the same cores, with the table in memory, took 18.6 s to find each halo's depth by a recursive query. A loop of one join and one grouping for each level then took 4.8 and 5.4 s. Its count and grand total equal ours.
Accrete takes about 8.7 s with its index. A real catalogue has snapshot numbers, which spare DuckDB the first step. 100 million haloes were not run: at an estimated 130 bytes each, they did not fit the memory at hand.

## What stands in the way

A quarter of the time goes into finding keys in the index, a quarter into the countdown, and the rest into firing, sending and sealing. Each halo is looked up four times: for its count, its mass, its possible miss and its descendant.
Nine groups in ten have one row, and could pass straight through if each link carried its group's size. A cycle of such groups would then have to be found by counting finished keys.
Rules that exclude each other, such as one for leaves and one for the rest, are not recognised, and take three times as long.

A recursion whose counter rises is [derived in another way](iteration-by-steps.md).
