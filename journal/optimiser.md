# The logical optimiser

**Result.** Twelve pure passes replaced the rewrites that shared one mutable worklist. Of 285 spellings of 30 programs,
all gave equal answers and 18 took more than twice their program's quickest time; [the misses](#respellings) are below.
A recursion is not replanned when its estimates prove wrong, and there is no multiway join operator. The planner grew
from 8,000 lines to 12,700, the new plan for components included.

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

The comparison is in `Optimizer`. Six passes opt out of part of it by `preservesErrors`, and that promise rests on
argument and on the mutated programs, half of whose numeric variants now have a test that fails on a single value.
With the four stopgaps taken out, those programs failed at seed 394 of 600.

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

## What each pass gains
`bin/benchmark --optimiser passes --rows 3M`, first runs. Each figure is the program without the pass over the program
with it.

| pass | program | joins | time, 3 nodes of 2 threads | time, 7 nodes of 1 |
| --- | --- | --- | --- | --- |
| `normalize` | `cited-by-few` with redundant tests | 137,000 | 5.4 | not run |
| `remove-constant-columns` | `cited-by-few` with a column added | 2.0 | 3.2 | not run |
| `inline-relations` | `untidy-components` | 19 | not run | 1.3 |
| `solve-join-keys` | `merger-counts` | 94 | 2.6 | 1.7 |
| `isolate-existence-tests` | `existence-test` | over 1,200 | not run | over 31, stopped |
| `share-intersections` | `cliques` | 1.09 | 1.5 | 1.3 |
| `linearize-closures` | `transitive-closure` | 4.3 | 2.4 | 1.8 |
| `match-components` | `components` | 11 | 1.2 | **0.5** |
| `magic-sets` | `cited-by-few` | 5,900 | 3.0 | 2.8 |
| `speculative-top-1` | `lineage`, 20 million rows | 3.5 | 1.15, 1.7, 1.4 | not run |
| `hoist-invariant-joins` | `lineage`, 20 million rows | 0.9 | 1.5, 1.5, 1.8 | 1.4 on `nearby-snapshots` |
| `materialize-views` | `lineage`, 20 million rows, later runs | 3.8 | 2.2 | not run |

None was deleted, though some are close.
- `speculative-top-1` was expected to go, and earned its place.
- `remove-constant-columns` gains nothing on `ex-situ` or `untidy-components`. We added it when a constant column took
  `ex-situ` from 1 million joins to 308 million, but with the pass off that no longer happens: the better estimates that
  came with it were the cure.
- `match-components` loses on a small shallow graph, where its stages cost more than the joins that they save. It is there
  for deep graphs: a path of 100,000 vertices with a key column takes 0.8 s, and 0.9 s without one, where the reviewers saw 36 s.
- `materialize-views` gains nothing on a first run. `normalize` gains nothing on any program as it is written in the library.

## Respellings
`bin/benchmark --optimiser respellings` changes each program mechanically in eleven ways. These stay over twice the best
in joins, or in time for a reason that we know:

| program | spelling | time | joins | why |
| --- | --- | --- | --- | --- |
| `nearby-snapshots` | as a closure, any of three ways | 2.8 to 3.1 | 2.7 | The closure keeps pairs of seed and halo, where the original keeps a set of haloes. No pass drops a column that no reader needs. |
| `nearby-snapshots` | helpers first | 2.8 | 1.4 | Probably a helper in the recursion that projects, and so is kept. |
| `mergers`, `progenitors` | as a closure | 2.1 to 2.5 | 1.6 to 1.8 | The same pairs, and more stages. |
| `points-to`, `call-graph`, `call-graph-split` | helpers last | 1.0, 1.6, 3.3 | 3.1, 2.5, 4.8 | Probably helpers that fix a bad join order; a helper that projects is never inlined. |
| `components` | redundant tests | 1.0 | 5.8 | The links are filtered, so they are derived and not read in place. |
| `lineage` | all but one | 1.0 to 1.6 | 3.9 | At 3 million rows `speculative-top-1` is just under its threshold, and one spelling's estimate is just over. |

Eight more took 2.0 to 2.4 times as long with at most twice the joins, which is within the noise. The eighteenth has been
mended since, and only its program was run again.

The benchmark found four defects, each mended in general:
- Estimates were remembered from before normalisation, where `x = x` looked very selective, and so magic sets did not fire.
- Bounds were remembered from before inlining, so a path length that went through a helper could not be proved safe.
- A join on a `min` column was taken for a join on a key. With the one before, this left a helper of `shortest-routes` as
  a near cross product: stopped at 30 s and 500 million joins, and now 6.6 million.
- A long rule joined two growing relations on a field's name, of which there were twelve.

## Long rules, cliques and aggregates in recursion
**Growing relations** all had the size of the largest input, and a join of two had one fan-out whatever its key.
`GrowingSizes` now follows each column back to the finished relations that its values come from, and an exchange on a key
of few values is charged for the partitions that it leaves idle. `call-graph` with helpers went from 176 million joins
to 2.5 million. As written it went from 1.8 million to 2.4, against 1.7 for the version split by hand.
Replanning a running recursion on its real sizes was not built: once these estimates were in, we had no program to show a gain on.

**Cliques.** Intersecting adjacency lists needs both in one partition, and choosing the shorter needs a lookup of degrees
for every row. We only reasoned about those. Deriving the triangles once needed no new operator, and gains 1.3 to 1.5
times, which will not close a gap of six to Soufflé (the reviewers' figure; we did not run Soufflé).

**An aggregate whose groups only the recursion knows** took a round of stages for each step: 60 s for 501 rows (the
reviewers' figure). We first made rounds cheaper, by resuming every relation and keeping unchanged aggregates. Two of three
recorded simulator failures then met their deadline, but the third still took 305 s of 180, since each round repeats the
whole join. `Step.Aggregate` now computes such an aggregate inside the pipeline: the 501 rows take 0.4 s and the third
passes. Rounds remain for nested aggregates, and for large relations that cannot be brought to one partition.

**A stencil** of eight negations split its error check into more than 1,024 cases. A value that only tests and negations use
now needs no split.
