# Small queries without stages

**The problem.** The library's `merger-tree` for one galaxy, 820 haloes among 20 million, ran as ten stages. On three busy cores it took 1,656 ms
once its indexes existed, and no stage took under 61 ms, though most had a few hundred rows. Each was planned afresh, committed twice and sealed on two hosts.
[Gathering a small answer](lookups.md) had only made the last stage cheaper.

Unless it says otherwise, a figure is from four nodes of two threads with TLS, which shared three cores of an overloaded machine with their client, on 2 million
haloes. It is the median of one run of some seconds, and runs of one build differ by a fifth. [The manual](../../docs/operations/performance.md#one-galaxy) has today's figures.

## The roofline

| part | least cost |
| --- | --- |
| about 50,000 rows through operators, at 20 ns | 1 ms |
| a walk 100 deep. Half of the partitions are on the evaluating node, so its slowest branch needs about 58 round trips, of at least 0.1 ms | 6 ms |
| a sync of the answer, then one of the log | 2 to 4 ms |
| three HTTP requests, which ask the leader six times, each with a round to a quorum | 3 ms |

So about 13 ms is possible, and hops are half of it. On a large cluster the walk needs all 100 round trips.

## Decisions

**Fetch rows to one node.** A stage sends each fact to the rows that it joins, so every rule that reads the catalogue crosses the cluster again, and
each stratum needs waves to find its end. Here a key's rows are fetched once for all rules, and the end of a stratum is known locally. Strata that do
not depend on each other run together and share their round trips. Files never change, so an attempt needs no epoch and no recovery.
`lookups.md` had rejected this, because no plan tells a lookup from a recursion that reaches everything. A budget answers that.

**Plan once, for stand-ins.** The stage planner cannot be cached: it drops rules over empty tables, turns one-row tables into constants, and proves from
the galaxy's id that a column is constant. The fused planner runs the same logical passes over stand-in facts that span every value, so whatever it proves holds for any facts.
It builds the same pipelines, but orders joins greedily, since in memory every index is free and the only large cost is a round trip.
Running the stage planner on imagined sizes, as `explain` does, lost on argument: it would seal about forty tables for each query.
Numbers in rules become facts once they have been seen to vary. Lifting all of them would lose the bounds that magic sets need, so a lifted plan that gives no answer is followed by the exact one.

**Only stages fail a query.** Any failed operation, and any row of an assertion or of an error check, gives the attempt up. So the two ways of running cannot blame different rules.
The price is that a query that fails is as slow as before.

**Answers share a file, and files share a table.** Every node goes through all tables whenever one changes, and a hundred answers a second are 6,000 in the minute for which they must be kept.
Keeping answers in the log would save a sync, but a tree takes 15 KB of each coordinator's heap, which on nodes of 2 GB allows about 70 a second. That was counted, not built.
The program's text and profile would have cost about as much again, so ended queries share those too (`SharedProgram`).

## What each change gained

| `merger-tree`, each on top of the last | one client, ms | forty clients, a second |
| --- | --- | --- |
| stages (on 20 million haloes for one client; for forty, on new nodes and building the indexes) | 1,656 | 0.4 |
| fused, with the plan cached | 83 | 24 |
| compiled and linked programs cached; a quicker lexer | 64 | 34 |
| open files kept for two seconds, with other changes to runs and loads, on a busier machine | 74 | 69 |
| a lane of its own, whose event loop answers the reads | 52 to 60 | 67 |
| a lone query goes on in that loop too; rarer sweeps of the catalogue; on a machine that was a quarter slower | 58 to 59 | 59 |

A program was compiled three times for each query: by the node that took it, by the leader, and for the names of its outputs. That was 20 of 122 ms of processor time, and is now 3.
Storage called `stat` each time that it handed out a file, which was a tenth of the reader's time. A round trip woke six threads, and now wakes two.
The gain of the last step is within the noise.

## Wrong guesses

- We expected the library's checks to be confined to `visited`. In `infall` two recursions were each estimated to grow a thousandfold, so the check of unique ids counted the whole
  catalogue. A fused plan now takes recursions to stay small, since it is given up otherwise.
- `mergers` checks that every id of `stellar` is in the catalogue, but only if the tree has a halo with no stars. Our first data had none, which hid the scan. We then cached conditions with no
  columns, and believed that had mended it, but the check names the id. With that one program in stages, forty analysts got 5 answers a second. `CacheStoredChecks` now guards such a part by a view.
- When forty clients met a missing index, all went on in stages, and took 85 s. Now one does, and the rest wait for its indexes (`IndexDemand`).
- Making the last attempt on the leader itself did not help a leader that hears nothing of small queries, since it cannot fetch rows either. It was taken out.

## What is left

- **Two targets are missed**, in three runs on a quiet machine (all figures are in docs/internals/small-queries.md). With the leader paused, p99 is 3.9 to 5.0 s against 2.5 s; we did not profile why. Beside two heavy queries, p99 was 317, 553 and 634 ms against 500 ms, and the heavy queries took 1.4 to 1.6 s against 0.8 s alone. `infall` (58 to 73 ms) also misses 50 ms, and three other questions do in some runs.
- **Not measured:** 200 million haloes, and the start commit in turns with this one, because it lacks the scenario. The 745 ms and 1.3 answers a second are the issue's figures.
- **New nodes are about 1.5 times slower** (two to three times on a busy machine) until the JVM has compiled this code, which takes some hundreds of queries.
- **Hops.** A holder could follow a walk through its own rows, which by our count would cut 58 round trips to about 36 on four nodes, and nothing on 200. Rows stored by cell would help at every size.
- **Six questions to the leader** for each lookup. The schemas could ride on the admission, and the result on the status.
- A recursion that decides an aggregate's groups is never small.
