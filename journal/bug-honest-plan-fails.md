# A small query failed because the leader's heap was full

**How it showed.** Once, in [a run](checks-on-one-machine.md) with the seed and workload of `FaultRunTest`, on busy cores. An honest analyst's random program failed with
"planning takes more memory than the leader has". A hostile analyst was submitting rules of 1,024 alternatives in the same run.

**Cause.** From reading: `PlanningPool` fails any plan that has run for 0.1 s when the heap is nearly full, whoever filled it.

**Fix.** None was tried. A plan could be tried again alone before it is blamed.

**Test.** None shows it every time. `FaultRunTest` can fail by chance on it.
