# `remove-unused-columns` hid an overflow inside a recursion

**How it showed.** `b(x, v + 1) :- a(_, x, v)` overflowed on a final row of `a` only with the pass off.

**Cause.** Without its first column, `a` kept only the best of several values, and the reader never saw the others.

**Fix.** A merged relation keeps every column if a clause that reads its value may fail. Such a recursion is no longer
narrowed.

**Test.** `PlannedErrorsTest.inAValueThatIsNotTheBestOverAnUnusedColumn`.
