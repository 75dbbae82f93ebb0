# A refresh dropped rows that its program would have read and kept

**Found by** a tester of d16884d6.

**How it showed.** A program with `.input seen`, `.output seen` and a fact was saved before `seen` existed. After another input was replaced, a refresh gave only the new rows, where a fresh run also keeps the stored ones.

**Cause.** A refresh is blind to its recipe's own outputs.

**Fix.** It skips such a relation, as it does once the program has replaced its own input, and prints the command that saves it again. It still goes on if the inputs have only grown and the rules have no negation, aggregate or merged column, since both ways then agree.
Reading the output would have made a recipe its own input, which nothing else in a refresh allows for.

**Cost.** Such a save must be repeated by hand, even if no row would have been lost.

**Test.** `test_a_refresh_drops_no_rows_that_a_fresh_run_would_read`.
