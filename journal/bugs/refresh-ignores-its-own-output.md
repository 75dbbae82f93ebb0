# A refresh drops rows that its program would now read and keep

**Open.** Found by a tester of d16884d6.

**How it shows.** A program with `.input seen`, `.output seen` and a fact was saved before `seen` existed. After another input is replaced, a refresh gives only the new rows, as a first run would. A fresh run would also read the stored ones, and keep them.

**Cause.** A refresh is blind to its recipe's own outputs. Reading them would make a recipe its own input, which nothing else in a refresh allows for.

**An attempt that was undone.** A refresh skipped such a relation, unless the inputs had only grown and the rules had no negation, aggregate or merged column. A tester then found that this was worse.
It skipped sound and ordinary saves, such as shortest paths whose `source` is a fact and also an output. And the command that it printed was refused in turn, since it read the stale output.
A second attempt should skip only where the output has rules, and should say that it must be dropped first.

**Tests.** `test_a_refresh_drops_no_rows_that_a_fresh_run_would_read` is expected to fail. `test_a_seed_that_is_also_an_output_does_not_stop_a_refresh` has the case that the attempt broke.
