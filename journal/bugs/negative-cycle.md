# Shortest paths round a negative cycle ran until their time limit

**Who found it.** An independent review of `7143d708`, among [the library's unchecked assumptions](../decisions/catalogue-assumptions.md).

**How it showed.** `shortest-paths` and `shortest-routes` improved their distances for ever. They gave no answer, and so no wrong one, and others [stopped waiting for them](endless-large-query.md) after two hours.

**Cause.** Nothing looked for such a cycle. Without rounds, the usual test of Bellman and Ford, a change in round n, is not at hand.

**An attempt that failed.** No path is shorter than the sum of the negative weights. A version of `shortest-paths` held its distances just below that sum, and had an `.error` for any that got there.
It ended a cycle of two edges in 0.2 s. But one unrelated edge of weight -10¹² put the bound out of reach. It also gave every query four stages in place of one, and a scan of all edges.

Two other ways were rejected on paper. A count of hops needs as many laps as the graph has vertices. Walks from every negative edge take quadratic space on sound graphs, such as a long slope.

**Fix.** The leader notices a recursion that goes on improving long after it gained its last key (`CycleReview`). If its weights could make such a cycle, a search takes its place (`CycleSearch`).
The search marks each fact with the least hash on its way, and a fact that meets the mark of its own key has gone round. That fails the query, and names the rule.
It serves any program of that shape, so also longest paths round a positive cycle. In the simulator, short cycles are reported after 0.55 s, and one of 100 edges after 9.7 s.

Our first search never ended, because its proof was a later stratum than its marks.

**A bug of that fix.** A tester of `199d7865` killed the leader under a sound recursion, which then started again and lost 108 s. The new leader counted the stage's time from its own start, and so believed that the keys had all come at once.
It now takes the stage to have grown until it took over. `EndlessCyclesTest.aNewLeaderDoesNotTakeItsOwnStartForTheStages` shows it.

**Cost.** None for graphs with no weight of the improving sign. A sound query that looks suspect starts again after the search, which may take twice as long as the recursion had, or ten seconds.
A graph that was built to look so took 11.8 s in place of 1.3. A false proof needs two facts with the same hash of 64 bits.

**Still open.** These run until their time limit, whose message names the rule: weights that are floats, where rounding can improve a value once and no more; several relations that recur through each other;
and a query whose owner has taken a snapshot. So does a rule that adds a constant, which we left alone since it may be meant to run until it is stopped, as our own fault tests are.

**Test.** `EndlessCyclesTest`, and `test_negative_cycles.py` on real processes. `EndlessCyclesTest.soDoesOneOfFloats` is expected to fail.
