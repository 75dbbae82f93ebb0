# A greedy plan in a nearly full heap started again for ever

**How it showed.** By reading, and then by test. While others kept the leader's heap nearly full, a plan that needed too much was neither failed nor finished.
Each of its runs cost two full collections.

**Cause.** A plan is [blamed](honest-plan-fails.md) after three greedy runs in a row. In such a heap, only a run that looks at the heap late gets far enough to be
greedy. But after a greedy run the next looked at once, so it kept little, and the count began again.

**Fix.** A run that follows a greedy one goes just as far.

**Test.** `PlanningPoolTest.aGreedyPlanIsBlamedInAHeapThatOthersKeepNearlyFull`.
