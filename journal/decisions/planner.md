# The planner

**Overtaken in part.** The rewrites named here have become [the passes of the logical optimiser](optimiser.md).

## The problem
Join orders and exchanges must follow the data, but the size of a derived relation is unknown until
it has been derived. A leader can die between two stages, and a sealed table can be lost. Every
stage costs a commit and two synced copies, 10 to 40 ms here, which is most of a lookup's time.

All figures are from 4 nodes of 3 threads on one 32-core machine that other work kept at a load of
30 to 60, so CPU seconds (of all nodes, waiting by spinning included) are given where they matter.

## One stage at a time, with no memory
`Planner.next` is a function of the program and the tables that exist. Like `make`, it walks back
from the outputs and puts whatever can be derived now into one stage. So each choice is made on real
statistics, a lost table is planned again by the same code, and a new leader needs no hand-over.
`explain` is the same loop with imagined tables. One call takes 1.3 ms for `rules/lineage.dl`.
Planning the whole query in advance was not built: it would have needed estimates of recursions, and
a second mechanism for lost tables.

The price is that a table's name must determine its contents. Three kinds of table did not, and
have a version in the names of what is made from them: a giant component (its pivot), trees (the ids of
the tables that they came from) and a clause's prefix (its goals).

## What saves stages
- A relation that only selects, reorders and unites columns is a view. Its indexes are built from
  the stored tables and named after them, so other programs find them.
- A relation of one row becomes constants. This at first ran before the test for views, so a single
  `--fact` turned into a clause that needed a stage of its own. A test that counts stages found it.
- A query that starts from a few rows reads through a filter such as `next != -1`. Keeping the
  filtered table was the alternative; it would keep one for every constant that anyone tried.

## Join order
Dynamic programming over the goals done and the place the rows are in, up to 24 drafts wide. Mean group
sizes were not enough:
- `explain` on estimates showed a plan that read all of a halo's particles to keep one, because an
  index by halo happened to exist. Such a probe is now charged the size of a typical *row's* group,
  from collisions in the sample.
- An exchange is charged by its busiest partition, so a hub's rows are sliced and not gathered.
- A store's route was first chosen with every clause weighing the same, which routed a closure to
  suit its base rule and cost an exchange on each hop. Recursive clauses now weigh eight times more.

## Lineage: which indexes, and when
`rules/lineage.dl` on 40 million rows, where the query traces about a third of them:

| plan | large builds in the first run | first run, CPU s | later runs: seconds, CPU s, bytes sent |
| --- | --- | --- | --- |
| an index for each probe | 3 | 91 | 1.9 to 2.3, 26, 920 MB |
| and the self-join kept at once | 4 | 152 (load 79) | 0.9 to 1.0, 12, 335 MB |
| chosen: see below | 2 | 89 (cold JVMs) | the second 46 CPU s; then 12 to 14, 165 MB |

The kept join (`JoinIndex`) halves later runs, but takes two to four runs to repay, and a lookup
never repays it. So the first query only keeps a sample of the keys that it asked for (`Demand`), and
the next one builds the join if that was a sixteenth of all keys or more. The second run is therefore
slower than the third. The join is tried on a sample first, because the estimate of a two-column key
is a product of sketches and cannot see that it repeats.

The third index, by particle, served one probe that read a third of it. Scanning the relation against
the particles wanted (`Prefixes`) took 0.23 to 0.34 s where the probe had taken 0.19 to 0.25 s, and
saves a build of 1.3 s.

This is still how a query from a few seeds is planned. [Lineage](lineage.md) has what replaced it for the rest.

## Faults
The engine drops a row that faults and reports the rule. Guarding every expression in every plan
would slow the queries that never fault, so only a rule that was reported is audited, over sealed
tables. The audit splits the rule at each value that can fault. That is exponential at worst, so a
rule with more than 1,024 cases fails its query. The simulator found one case that reports nothing:
an empty `mean` can drop a row before its group is computed. Such rules are always audited.

## Aggregates that the recursion must tell their groups
`r(x + 1) :- r(x), count : { a(y), y < x } < 5` has no set of groups until `r` is known. The stratum
is evaluated again until it asks for no new group. That is quadratic in the number of rounds, and
was preferred to a new kind of step in the engine for so rare a shape. Where the stratum is one relation, each round starts from the rows of the last, so at
least its hops are not quadratic too: [a simulated seed](drills.md#seeds-that-miss-their-deadline) ran out of time on those.

## Others
- Non-linear transitive closure joined 31 million tuples where a direct traversal joins 8.6 million.
  `Closure` now makes it linear. A `min` closure keeps its two copies.
- A closure that was defined for every halo and read for one was derived whole: on 5 million haloes
  it had joined 530 million tuples when it was stopped at 25 s. `Focus` starts it only from the values
  that its readers ask for, and it takes 2 s with its index. Full magic sets were not built: they
  would skip rows whose faults must fail the query. So a closure that can fault, or that is read by
  the column that it does not hand on, is still derived whole.
- Lineage written as `member(p, s + 1, h), member(p, s, a)`, with `h` known, joined on the particle
  alone and tested the snapshots afterwards: 145 million joins over 100 snapshots. `Inversion` solves
  the equation the other way, once a kept scan shows that no row overflows it.
- A chain of 1,000 relations overflowed the stack. The walk now unwinds at depth 48 and resumes.

## How it is checked
`PlansAgreeTest` interprets stages without the engine, in random order, with random thresholds and
lost tables, and compares with the reference evaluator. Over more than 20,000 random programs, across the
versions above, it found no disagreement. It cannot see a slow plan: a version that ran lineage's
recursion twice passed it, and was caught by reading the list of stages on a cluster.

### A wrong answer that random programs missed
Reading the rewrites again found two bugs that all those programs had passed:

- `Optimism` named the four relations that it makes up after the clause's *body*. A `min` rule with two heads, such as
  `first(p, q, s), first(q, p, s) :- ...`, gives two clauses with one body, so the second's relations replaced the
  first's, and **half of the answer was missing**. It needed a large relation with a kept index, as lineage has. The name
  now includes the head. This was a fourth case of a name that did not determine its contents.
- `Symmetry` took a column's number for its place in the atom. The two differ once unused columns are dropped, so
  planning `cc(y, c) :- cc(x, c), road(_, x, y), !blocked(y)` threw an exception if `road` was symmetric by its rules.

Both need a program that has a rewrite's shape and one more feature, which a generator that starts from nothing almost
never draws. So `PlannedMutantsTest` starts from ten such shapes, and makes one to three small changes to each: another head,
swapped or dropped variables, one more test or atom, a division that can fault, another order of columns, ids of another
type. With the two fixes taken out, its first version met the exception at the third seed and the wrong answer at seed 256. With them,
about 90,000 mutants agreed with the reference, and so did 1,800 seeds of the simulator when they were made to run mutants in
place of its own programs.
