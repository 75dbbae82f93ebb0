# The leader's planner had no bound on its heap

**How it showed.** By reading. A plan had a limit on time alone. If it filled the heap, whichever thread allocated next could end the node, and the next leader would plan the same query.

**Cause.** The planner caught its own `OutOfMemoryError`, which protects no other thread.

**Fix.** A plan that has taken 0.1 s watches a softly held reserve of a twelfth of the heap (`HeapReserve`). The collector gives that up before any allocation fails, and the plan then stops. [If it kept much of the heap](honest-plan-fails.md), it fails its query.

**Test.** `PlanningPoolTest.aPlanThatFillsTheHeapIsStoppedBeforeAnyAllocationFails`.
