# The answer of a refresh ignored its order

**Found by** a tester of 5ef20a8a.

**How it showed.** `fetch` of a refresh's query gave the right rows in the order of storage, although the program said `order=` or `order by`.

**Cause.** That answer was always the saved relation's own tables.

**Fix.** A refresh also sorts such an output, and that table is its answer.

**Cost.** Each refresh sorts those outputs whole. The sorted table is kept for two minutes, which is all that any refresh's answer is sure to last.

**Test.** `test_the_answer_of_a_refresh_is_sorted`.
