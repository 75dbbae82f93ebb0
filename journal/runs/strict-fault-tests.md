# Putting the weakened fault tests back

An independent review of `7143d708` listed the fault tests that had been eased since `d8849938`. Most are back, and five rows are not. The drills of promise 4 have not had 100 seeds each.

| what was eased | outcome |
| --- | --- |
| 250 forced seeds counted towards the floor on each kind of fault | Back. Every other mixed seed begins with a further fault, and the rarest kind came 54 times, of 20 demanded. That found [a bug](../bugs/load-gives-up-on-a-hung-disk.md). |
| wide seeds rose to 70 | Back at 60. With less memory they make 151 floods of cells, of 100. |
| ambush seeds rose to 400 | Back at 200. Aimed faults give 679 recoveries in floods and 266 in stages that unite links, of 200 each. |
| a refusal in a leader's step was swallowed | It is logged, and fails the simulation. No seed met one. |
| seven drills counted only repeated titles | They count added stages again, as well. |
| drills waited longer for a load | Back for loads of up to 60,000 rows. Larger ones get a second for each 100 rows. |
| `CostPerRowTest`'s guard, `PlannedOrdersTest`'s 300 programs, and the expected failures for zero and the coordinators | Restored earlier. |
| the components drill leaves out the stages before the crash | Kept, since they end before it. [Its failing seeds pass](../bugs/copying-is-misreported.md). |
| `MembershipTest` allows an epoch for each stalled node | Kept. A sick node must be relieved, which takes an epoch. |
| the restart checker counts the twin's stages that derive more | Not restored, for lack of time to run the seeds. |
| it excuses two versions of a helper | Kept. The log must show that they are different tables, which `PromisesTest` checks. |
| four planted flaws moved from drills to unit tests | Not tried. |

## More seeds

| build | drills | seeds | failed |
| --- | --- | --- | --- |
| `62a64154` | all | 5 to 8 | The three expected failures, the components drill once, and the two below. |
| work that led to `efa06d4b` | `REPEATED_PAUSES` | 1 to 100 | Seed 23, [which was then fixed](../bugs/pausing-node-is-readmitted.md). The others were not rerun. |
| `efa06d4b` | `ALL_KILLED_AND_BACK_ONE_BY_ONE`, `ALL_KILLED_WITH_RIGHT_CLOCKS` | 1 to 48 | None. |

`FAULTS_AS_CELLS_ARE_BROADCAST` failed on seeds 7 and 8. In seed 7 its script waited a minute beside a finished query, which it no longer does.
`CHECKPOINT_FROM_BEFORE_DISCARDED_ROWS` reported over 190 s lost on seed 8, after two crashes and rolled-back checkpoints that explain 130. That was not traced.
