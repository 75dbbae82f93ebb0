# A small query failed because the leader's heap was full

**How it showed.** Once, in [a run](checks-on-one-machine.md) with the seed and workload of `FaultRunTest`, on busy cores. An honest analyst's random program failed with
"planning takes more memory than the leader has". Other analysts' runaway and hostile queries were running on the leader.

**Cause.** `PlanningPool` failed any plan that had run for 0.1 s when the heap was nearly full, and any plan that met an `OutOfMemoryError`, whoever had filled the heap.

**Fix.** A full heap still stops the plan. The live bytes are measured before and after its stack unwinds, one plan at a time, and the query fails only if the plan kept more than
the reserve: a twelfth of the heap, or 64 MiB if that is less. Any other plan starts again. From its third stop, it goes twice as far each time before it looks at the heap. A failed allocation counts
against a plan the third time, so a heap that others exhaust three times during one plan can still fail it. Each stop costs two full collections on a leader whose heap was already full.

**Test.** `PlanningPoolTest`: `aSmallPlanEndsInAHeapThatOthersKeepNearlyFull`, `aPlanWhoseAllocationAlwaysFailsIsBlamed`, and those of [the first fix](bug-plan-fails-beside-a-greedy-one.md).
