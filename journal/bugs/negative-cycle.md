# Shortest paths round a negative cycle run until their time limit

**Open.** Found by an independent review of 7143d708, among [the library's unchecked assumptions](../decisions/catalogue-assumptions.md).

**How it shows.** `shortest-paths` and `shortest-routes` improve their distances for ever. They give no answer, and so no wrong one, and others [stop waiting for them](endless-large-query.md) after two hours.

**An attempt that failed.** No path is shorter than the sum of the negative weights. A version of `shortest-paths` held its distances just below that sum, and had an `.error` for any that got there.
It ended a cycle of two edges in 0.2 s. But one unrelated edge of weight -10¹² put the bound out of reach, and the query ran to its time limit as before. It also gave every query four stages in place of one, and a scan of all edges. It was not kept.

A bound on the number of hops would always be reached, but would widen every distance, and needs a count of the vertices. That was not tried.

**Test.** `test_negative_cycles.py`, which is expected to fail.
