# A refresh dropped rows that its program would have read and kept

**Found by** a tester of d16884d6.

**How it showed.** A program with `.input seen`, `.output seen` and a fact was saved before `seen` existed. After another input was replaced, a refresh gave only the new rows, where a fresh run also keeps the stored ones.

**Cause.** A refresh is blind to its recipe's own outputs. Reading them would make a recipe its own input, which nothing else in a refresh allows for.

**Fix.** A refresh skips such a save, and says to drop that output before saving the program again. It still goes on where both ways agree. They do if the output has only facts, or if the inputs have only grown and the rules have no negation, aggregate or merged column.

**The first fix failed.** It also skipped outputs that have only facts, such as the `source` of shortest paths. And the command that it printed was refused in turn, since it read the stale output. A tester found both.
We undid it, until a reader objected that rows which vanish in silence are worse than a refusal. No tester has tried the narrower fix.

**Cost.** Such a save must be repeated by hand, even if no row would have been lost.

**Tests.** `test_a_refresh_drops_no_rows_that_a_fresh_run_would_read` and `test_a_seed_that_is_also_an_output_does_not_stop_a_refresh`.
