# The logical optimiser

**Result.** Fourteen pure passes replaced the rewrites that shared one mutable worklist. Cyclic joins
[intersect](#cyclic-joins), and a badly estimated recursion is [planned again](#planning-a-recursion-again).
Of 319 spellings of 34 programs, 14 took more than twice their program's best time, and three of those did not finish;
[the misses](#respellings) are below. No pass or policy could be deleted, and the planner grew from 8,000 lines to 13,900, the
new plan for components included.

All times here come from a 32-core machine that other work kept at a load of 30 to 80. The same plan often varied by a
factor of two between runs, so read the joins first. None of this was measured on separate machines.

## The problem
Reviewers found four queries that completed where the language says that they must fail, and that writing a question
another way could cost 200 to 4,000,000 times more (their figures, not ours). Both had one cause. Each rewrite
recognised one spelling, and each had to remember for itself that skipping a row can hide its error.

## Whether a query fails never depends on its plan

| option | why not, or why |
| --- | --- |
| Guard each rewrite ("Stop four rewrites from hiding evaluation errors") | Landed first, as a stopgap. The next rewrite would forget again. |
| Never rewrite a rule that has arithmetic | `s - 1` can overflow, so lineage would lose every rewrite. |
| Check every such rule at the end | A second pass over the largest relation, in every query. |
| A cached scan for each risky expression, as two rewrites had | One more stage on a first run, and each rewrite still had to ask. |
| **Chosen:** exact bounds on each column, interval arithmetic, and a comparison after each pass | A rule that provably cannot fail is free to rewrite. Any other that a pass changes is checked as written, whether or not the pass thought of it. |

The comparison is in `Optimizer`. Seven passes opt out of part of it by `preservesErrors`, and that promise rests on
[a proof and a test for each](../bugs/exempt-passes.md), and on the mutated programs, half of whose numeric variants now have a test that fails on a single value.
With the four stopgaps taken out, those programs failed at seed 394 of 600. One pass [broke its promise](../bugs/error-hidden-by-an-unused-column.md).
After that fix, a separate run of 78,000 small random programs, 10,000 of which fail in one rule, found no hidden error.

Two causes lay in the physical planner, and were mended there: a prefix's name now includes its rule, and a recursion
that can fail is run even if the one relation wanted of it is only a copy.

## When the passes run
They could run before each stage, on real sizes, as the rewrites did. But then a pass must wait for tables, which is what
made the old ones impure, and the list of rules to check would have to be stored. So the passes see only the inputs'
statistics, and the logical program is the same at every stage. Join orders are still chosen stage by stage. We did not
build both. The price is that a derived relation's size is a guess, so each pass was made cheap to be wrong about: magic
sets on an unselective demand cost one more join.

Three things went. A join was hoisted only after a trial on a sample, and is now judged by the table's own sample, which
misses moderate repeats in a very large table. A lookup sampled its keys so that the *next* query could build a view;
now only a query from many seeds builds one. Swapping columns in a recursion is now a normalisation.

## What each pass and policy gains
Each figure is a first run with the mechanism off over one with it on: medians of three, taking turns on one warm cluster, with
equal answers. Passes were switched off by their pragma, and policies by a working copy that read a switch from a file.
The clusters were 3 nodes of 2 threads and 16 nodes of 1, on one machine. *Processor* is the time of all the nodes together.
Data has the size that `--rows 3M` gives, unless it is stated. Each row shows the program on which the mechanism mattered most.

| pass | program | joins | 3 nodes: time | processor | 16 nodes: time | processor |
| --- | --- | --- | --- | --- | --- | --- |
| `normalize` | `cited-by-few` with redundant tests | 137,000 | 3.0 | 4.3 | 2.5 | 3.3 |
| `remove-constant-columns` | `call-graph` with a column added | 1.7 | 2.1 | 2.1 | 2.0 | 2.1 |
| `inline-relations` | triangles through a relation of wedges | 7.9 | 3.5 | 5.3 | 2.8 | 3.0 |
| `solve-join-keys` | `merger-counts` | 94 | 5.2 | 4.8 | 2.3 | 2.8 |
| `isolate-existence-tests` | reachability, with a disconnected test | 100 | 2.8 | 2.5 | 2.3 | 3.3 |
| `share-intersections` | `cliques` | 2.1 | 1.8 | 1.9 | 1.4 | 1.4 |
| `linearize-closures` | `transitive-closure` | 4.4 | 1.5 | 1.9 | 1.12 | 1.15 |
| `match-components` | `components` on a path of 200,000 | over 10 | over 54 | over 32 | over 26 | over 26 |
| | `components` on a power-law graph | 10 | **0.46** | **0.62** | **0.42** | **0.63** |
| `magic-sets` | `cited-by-few` | 5,900 | 1.8 | 2.7 | 1.6 | 1.9 |
| `push-down-filters` | `existence-test` with a helper | 41 | 7.6 | 10 | 3.7 | 4.8 |
| `remove-unused-columns` | reachability that carries its 20 seeds | 20 | 3.4 | 4.1 | 2.0 | 2.4 |
| `speculative-top-1` | `lineage`, 20 million rows | 3.5 | 1.5 | 1.3 | 1.2 | 1.3 |
| `hoist-invariant-joins` | `lineage`, 20 million rows | 0.9 | 2.0 | 1.9 | 1.6 | 2.3 |

`materialize-views` does nothing for a first run. An earlier measurement of `lineage` on 3 nodes gave later runs 3.8 in joins and 2.2 in time.

| policy | program | joins | 3 nodes: time | processor | 16 nodes: time | processor |
| --- | --- | --- | --- | --- | --- | --- |
| `Intersection` | `triangles` | 7.9 | 2.5 | 2.6 | 1.3 | 2.0 |
| `EarlyDeduplication` | the starts of paths of three edges | 413 million for none | 6.4 | 7.8 | 9.9 | 9.5 |
| `EstimateReview` | `intrusion` | 3.7 | 3.5 | 3.2 | 1.6 | 2.0 |
| `GroupLocalJoin` | `lineage`, 20 million rows | 1.0 | 2.4 | 1.9 | 1.07 | 1.4 |
| scanning in place of a second index | the same | 1.0 | 1.19 | 1.13 | 0.89 | 1.04 |
| copying a small relation to every partition | `call-graph` | 1.0; 1.9 on 16 | 0.86 | 0.94 | 1.05 | 1.22 |
| slicing a stored hub | `shortest-paths`, 16 million edges, 6 million of one hub | 1.1 | 1.7 | 1.07 | 2.4 | 1.3 |
| `ColocatedJoinRewrite` | the same | 1.5 | 1.15 | 1.11 | 1.13 | 1.18 |
| `HotKeyDebouncer` | the same, and the hub improves 300 times | over 23; 7.6 on 16 | over 12 | over 10 | 2.9 | 4.0 |
| `SkewPolicy` | a recursion that makes its own hub | 1.0 | 1.5 | 1.0 | 2.2 | 1.2 |
| `DeltaSteppingWindow` | shortest paths on a grid of 4 million edges | 41 | 4.0 | 5.1 | over 2.6 | over 2.9 |
| `SenderCombiner` | `shortest-paths`, 16 million edges | 1.0 | 1.27 | 1.11 | 1.15 | 1.11 |
| `SmallResultCollector` | `cited-by-few` | 1.0 | 0.92 | 1.04 | 1.3 | 1.3 |
| `AfforestSampling` | `components`, 16 million power-law edges | 1.7 | **0.56** | **0.50** | **0.60** | **0.60** |

[Six smaller ones](one-of-each.md#small-mechanisms-switched-off) were measured apart. Nothing was deleted, but five stand on other evidence than these runs:
- **`AfforestSampling` lost every first run that we tried**, from 3 to 64 million edges, by 1.4 to 2 times. At 32 million it took 3.1 s against 1.5,
  and later runs 0.86 s against 1.23. It is chosen for every stored dense graph, for those later runs. It should probably be chosen only where
  links are too thinly spread for union-find, which needs a trial on real machines.
- Recomputing an index build in place of checkpoints, and copying a relation that a far larger scan probes, gained under 10% here, where
  bytes are cheap. [On real machines](first-runs.md) they gained 1.4 and 1.7 times.
- `DeferredColumns` gained 1.5 times on a scan of 40 ms, and nothing on `lineage`. It is for data that is not in memory, and was not timed alone there.
- `DenseFacts` begins only when a third of the memory is in use, and made no difference here. [It saves memory](deep-graph.md#state-beside-the-indexs-keys).

Two passes looked ready to go. `EarlyDeduplication` now does the work of `isolate-existence-tests` outside a recursion, but not inside one.
`remove-constant-columns` gained nothing on the program that we first tried, and 1.5 to 2.1 times on seven others.

## Respellings
`bin/benchmark --optimiser respellings` changes each program mechanically in eleven ways. These took over twice the best time, or made over twice the
fewest joins, in one run each on 3 nodes of 1 thread. All that finished gave equal answers.

| program | spelling | time | joins | why |
| --- | --- | --- | --- | --- |
| `intrusion` | as a closure, any of three ways | **over 81, stopped** | over 600 | The closure is in the same recursion as its reader, and magic sets restrict only a lower stratum. `explain` does not name this. |
| `intrusion` | six that keep its long rule | 2.3 to 2.5 | 4.2 to 5.7 | Half a second passes before it is planned again. |
| `nearby-snapshots` | helpers first | 2.0 | 1.4 | A helper in a recursion that drops a variable is not inlined. |
| `points-to`, `call-graph`, `call-graph-split` | helpers last | 1.7 to 1.8 | 2.5 to 4.8 | The same. These helpers fix a bad join order, but inlining them would also undo a good split by hand. |
| `components`, `untidy-components` | redundant tests | 1.0 to 1.2 | 5.5 to 5.8 | The links are filtered, and so are all united where stored ones are sampled. That is no slower. |
| `lineage` | all but one | 1.2 to 1.6 | 3.9 to 4.1 | At 3 million rows `speculative-top-1` is just under its threshold, and one spelling's estimate is just over. |

Four more took 2.0 to 2.2 times as long with at most 1.3 times the joins, which is within the noise. Pushing filters and projections down
mended `nearby-snapshots` as a closure (3.3 times, now 1.2 to 1.5) and `existence-test` with helpers (13 times, now 1.4).

The reviewers' own programs, as the median of three runs on 3 nodes of 2 threads:

| program | seconds | joins | its best spelling: seconds | joins |
| --- | --- | --- | --- | --- |
| components with a constant key | 0.25 | 124,000 | 0.30 | 218,000 |
| a closure from a derived seed; the same, right-linear | 0.18; 0.13 | 452 | 0.08 | 452 |
| lineage by an equation, 20 million rows | 0.89 | 19.5 million | 0.88 | 19.5 million |
| an aggregate in a recursion | 0.14 | 5,010 | 0.15 | 510 |
| the stencil | 0.10 | 0 | | |
| long rules, as our `call-graph` | 1.03 | 2.4 million | 0.61 | 1.7 million |

We wrote a rule that inlines a helper whose dropped columns seem to be determined by the others, and did not keep it. A sample of 4,096 rows cannot
see groups of a hundred among billions, so at full size it would have undone helpers that remove real repeats.

### Spellings that the benchmark does not make
We then wrote sixteen programs as a hostile reviewer would, most of them beside a good spelling. These are joins, in millions.

| spelling | before | now | the good spelling | mended by |
| --- | --- | --- | --- | --- |
| sharing a group, as one recursive rule | 24 | 3.7 | 3.7 | `EarlyDeduplication` |
| the ends of paths of four atoms | 61 | 2.4 | 1.2 | the same |
| the starts of paths of three edges | 442 | 0 | 0 | the same |
| a closure, and then a test on its start | 3.6 | 0.003 | 0.003 | `push-down-filters` |
| a join in a helper, and its tests in the reader | 381 | 9 | 9 | the same |
| distances from each of 20 seeds, and then the least | 64 | 3.7 | 3.8 | `remove-unused-columns` |
| reachability that carries its seed | 56 | 2.8 | 2.8 | the same |
| components as the least of a closure | 75 | **75** | 0.45 | not mended; named as "a closure of all pairs" |
| a closure with a counter, read for 20 starts | 7.1 | **7.1** | 0.001 | the same |
| `abs(x - y) <= 1` | over 5,000 | **the same** | 0 | not mended; named as "a join without a key" |
| a greatest value as "none is greater" | 162 | **162** | 0 | not mended, and **not named**: the estimate does not see hubs |

By accident we also found a cliff of the optimiser's own making. A relation defined by a `range` was inlined into a recursion, or
given its demand, and the whole range was then gone through for each fact. Both passes now ask `Clause.isLookedUpBy` first.

Earlier, the benchmark found four defects, each mended in general:
- Estimates were remembered from before normalisation, where `x = x` looked very selective, and so magic sets did not fire.
- Bounds were remembered from before inlining, so a path length that went through a helper could not be proved safe.
- A join on a `min` column was taken for a join on a key. With the one before, this left a helper of `shortest-routes` as
  a near cross product: stopped at 30 s and 500 million joins, and now 6.6 million.
- A long rule joined two growing relations on a field's name, of which there were twelve.

## Cyclic joins
A pairwise plan for triangles takes candidates from the same atom for every row, and so is quadratic in a hub's links. `ShareIntersections`
only saves a clique from finding its triangles twice. `Intersection` (`61e7b5ee`) is Generic Join, spread over partitions. Each row
visits its lists to count them, takes candidates from the shortest, and sends each to be looked up in the others. It is one pipeline over sealed
indexes, so recovery needed nothing new, and any choice of list gives the same rows.

Seconds on 3 nodes of 2 threads, three first runs each, taking turns, with equal sizes of answer:

| graph | query | pairwise | with shared triangles | intersecting | both |
| --- | --- | --- | --- | --- | --- |
| power-law, 2 million edges | triangles | 17 to 20 | | 1.2 to 1.6 | |
| | cliques of four | | 17 to 24 | 3.8 to 4.6 | 2.7 to 3.5 |
| communities and hubs, 870,000 | triangles | 2.7 to 4.8 | | 0.9 to 1.4 | |
| | cliques of four | 3.3 to 5.3 | 3.2 to 4.3 | 1.9 to 2.6 | 1.1 to 1.8 |
| power-law, 200,000 | cycles of four | 1.5 to 2.0 | | 0.8 to 1.4 | |

We meant to delete the loser. But sharing still gains 1.4 to 1.8 times on top of intersecting, so both stay. We did not run Soufflé.

Two designs were not built. Broadcasting the graph would end the exchanges, but copies are per partition: 24 copies of a million edges
are more rows than the whole query joins. A pipeline for each choice of list needs no new step, but repeats the prefix: six times for a clique of four.

## Planning a recursion again
Estimates cannot tell a growing relation that will fill its domain from one that will stay tiny. In `intrusion`, nearly all hosts are reached and
a few are controlled, and a rule joins the two through large inputs. Two of our three data sets happened to start from the right end, and
joined 1.2 million rows or fewer. The third joined 53 million.

The simplest sound form was already there for hubs: give the stage up, and plan it again with what was seen. Resuming from its rows would need
a seal in mid-recursion, for work that is mostly waste. Each time that the joins double, the leader asks the planner what the rules cost
at the sizes reached (`JoinOrderRegret`). If another order is eight times cheaper, and those rules did most of the joins, it starts again, once.
Workers never wait for this, and a stage that a snapshot has shown is left alone, for promise 5. `intrusion` takes 0.45 s against 1.3 to 1.9.

Two first versions were wrong:
- Only a stage under ten seconds old that had met no fault was given up. The new drill `REPLANNED_RECURSION` then broke promise 4 on 7 seeds
  of 16: an early crash left the query in the slow order for good, and cost up to 206 s.
- The running plan's cost was bounded by the best order from the same first atom. That could be a cheap order which was not the running one.

## Long rules and aggregates in recursion
**Growing relations** all had the size of the largest input, and a join of two had one fan-out whatever its key.
`GrowingSizes` now follows each column back to the finished relations that its values come from, and an exchange on a key
of few values is charged for the partitions that it leaves idle. `call-graph` with helpers went from 176 million joins
to 2.5 million. As written it went from 1.8 million to 2.4, against 1.7 for the version split by hand.

**An aggregate whose groups only the recursion knows** took a round of stages for each step: 60 s for 501 rows (the
reviewers' figure). We first made rounds cheaper, by resuming every relation and keeping unchanged aggregates. Two of three
recorded simulator failures then met their deadline, but the third still took 305 s of 180, since each round repeats the
whole join. `Step.Aggregate` now computes such an aggregate inside the pipeline: the 501 rows take 0.4 s and the third
passes. Rounds remain for nested aggregates, and for large relations that cannot be brought to one partition.

**A stencil** of eight negations split its error check into more than 1,024 cases. A value that only tests and negations use
now needs no split.
