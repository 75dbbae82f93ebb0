# An error in the group of a `count` or `sum` was hidden

**How it showed.** `k = x / y, count : { b(k, _) } > 5` was complete or failed, according to the rows of `b`.

**Cause.** The aggregate is joined like a relation, and its test could come before `k` was computed. Only aggregates without
a default were checked for that.

**Fix.** A rule that may fail is always checked if any aggregate's group is computed, which can double its time.

**Test.** `PlannedErrorsTest.inTheGroupOfACountOrASum`.
