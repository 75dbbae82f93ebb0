# A small query failed because the leader's heap was full

**How it showed.** Once, in [a run](../runs/checks-on-one-machine.md) with the seed and workload of `FaultRunTest`, on busy cores. An honest analyst's random program failed with
"planning takes more memory than the leader has". Other analysts' runaway and hostile queries were running on the leader.

**Cause.** `PlanningPool` failed any plan that had run for 0.1 s when the heap was nearly full, and any plan that met an `OutOfMemoryError`, whoever had filled the heap.
A first fix measured the live bytes before and after the plan's stack unwound, and allowed two failed allocations. That still blamed a plan for a third, and for
whatever others freed between the two measurements, which is just when a runaway query is stopped.

**Fix.** A full heap still stops the plan, which starts again. From its third stop, it goes twice as far each time before it looks at the heap. A plan is repeatable, so it is blamed only for what repeats:
for keeping more than the reserve (a twelfth of the heap, or 64 MiB) in three runs in a row, or for an allocation that fails three times at the same place, in a heap that otherwise has room for two reserves.
A plan that has spent a minute on failed allocations gives up, and says that the heap is full. A greedy plan now fills the heap three times before it fails, and each stop costs two full collections.

**A third fix.** The JVM says what a thread has allocated, but not what it holds. So a plan that allocated much and kept nothing was still blamed if others filled the heap in each of three runs, and let go just between the two measurements.
This entry said that no rule could tell it from a greedy plan. One can, by looking at *when* the heap grew. In its last run, a suspect's heap is measured whenever its allocations have doubled,
and it is blamed only for growth that matches its own allocations in the same interval. That costs a few more full collections, in a run that has been stopped twice.

**What is left.** Others would have to fill the heap in step with the plan's allocations, and also let go between the two measurements three times. Only a walk of the whole heap could rule that out.

**Test.** `PlanningPoolTest`: `aPlanIsNotBlamedForWhatOthersFreeAsItStops`, `aPlanWaitsForRoomInAHeapThatOthersHaveFilled`, `aPlanOutlastsOthersWhoExhaustTheHeapAgainAndAgain`,
`aSmallPlanEndsInAHeapThatOthersKeepNearlyFull`, `aPlanWhoseAllocationAlwaysFailsIsBlamed`, `aPlanThatAllocatesLittleIsNeverBlamed`, and those of [the first fix](plan-fails-beside-a-greedy-one.md).
`aPlanThatKeepsLittleOfWhatItAllocatesIsNeverBlamed` shows the third.
