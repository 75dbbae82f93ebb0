# Shortest paths round a negative cycle run until their time limit

**Open.** Found by an independent review of 7143d708, among [the library's unchecked assumptions](../decisions/catalogue-assumptions.md).

**How it shows.** `shortest-paths` and `shortest-routes` improve their distances for ever. They give no answer, and so no wrong one, and others [stop waiting for them](endless-large-query.md) after two hours.

**An attempt that failed.** No path is shorter than the sum of the negative weights. A version of `shortest-paths` held its distances just below that sum, and had an `.error` for any that got there.
It ended a cycle of two edges in 0.2 s. But one unrelated edge of weight -10¹² put the bound out of reach, and the query ran to its time limit as before. It also gave every query four stages in place of one, and a scan of all edges. It was not kept.

**A second attempt, which was undone.** In `aefeffb6` the leader noticed a recursion that went on improving long after its last new key. If its weights could make such a cycle, a search took its place.
The search marked each fact with the least hash on its way, and a fact that met the mark of its own key had gone round. In the simulator, short cycles were reported after 0.55 s, and one of 100 edges after 9.7 s. Both library programs failed with a clear message on real processes.

A tester then found two bugs that were worse than the old one.

- A valid query over a graph with no cycle failed. We had assumed hashes of 64 bits, but a symbol gives only 32, so two names could share every mark.
- After the leader's crash, a sound recursion started again and lost 108 s, of which 0.9 were reported. The new leader counted the stage's time from its own start.

Each has a small fix, but nobody was left to test a second version. The design also costs a sound query that merely looks suspect all of its work so far: one took 11.8 s in place of 1.3.
A better one would search beside the recursion, and let a mark carry its key.

Two other ways were rejected on paper. A count of hops needs as many laps as the graph has vertices. Walks from every negative edge take quadratic space on sound graphs, such as a long slope.

**Test.** `test_negative_cycles.py`, which is expected to fail.
