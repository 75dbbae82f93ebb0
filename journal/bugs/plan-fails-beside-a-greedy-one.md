# A small query failed because another's plan filled the heap

**How it showed.** In a fault run on busy processors, an honest analyst's small program failed with "planning takes more memory than
the leader has". A hostile rule of 1,024 alternatives was being planned beside it.

**Cause.** [The planner's guard](planner-heap.md) failed every plan that had run for 0.1 s when the heap filled, and any that met
an `OutOfMemoryError`.

**Fix.** Such a plan starts again in the pool's last level, which runs one plan at a time, and fails only at its third full heap. A
greedy plan thus takes three times as long to fail, and a modest one may wait behind it. A plan can still fail if others fill the
heap during each of its three runs, so this was replaced by [measuring what the plan kept](honest-plan-fails.md).

**Test.** `PlanningPoolTest`: `aPlanThatIsStoppedBesideAGreedyOneDoesNotFailWithIt` and
`aPlanThatMeetsAHeapThatOthersHaveFilledIsRunAgain`.
