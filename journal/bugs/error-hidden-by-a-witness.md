# A witness hid an error inside its aggregate

**How it showed.** `a = max w : { e(x, w), v = w + 1, w / x > 0 }, !m(a)` was complete with `v` in the head, and failed
without.

**Cause.** The repeated body gave the result and the witnesses a second source, so a test of them could drop the row although
the aggregate had failed.

**Fix.** `Literal.Aggregate` says which literals repeat its body. The error check and the reference evaluator take them up
only once the aggregate has a result. A rule that may fail inside such an aggregate is always checked, which can double its
time.

**Test.** `PlannedErrorsTest.inAnAggregateWithAWitness`.
