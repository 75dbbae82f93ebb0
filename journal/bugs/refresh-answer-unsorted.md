# The answer of a refresh ignored its order

**Found by** a tester of 5ef20a8a.

**How it showed.** `fetch` of a refresh's query gave the right rows in the order of storage, although the program said `order=` or `order by`.

**Cause.** That answer was always the saved relation's own tables.

**Fix.** A refresh also sorts such an output, and that table is its answer.

**Cost.** Each refresh sorts those outputs whole. The sorted table is kept for two minutes, which is all that any refresh's answer is sure to last.

**A regression,** found by a tester of abf34d95. The sorted table was deleted within a quarter of a second, since its pin counted only for tables of a stored relation. The test had fetched it sooner. It now has an unconditional pin of its own,
which the relation's next refresh takes over.

**Test.** `test_the_answer_of_a_refresh_is_sorted`.
