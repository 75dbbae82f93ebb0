# Putting the weakened fault tests back

An independent review of `7143d708` listed the fault tests that had been eased since `d8849938`. All but one are back, or have been replaced by checks as strict. Of the drills of promise 4, 24 have had 100 seeds, and the dearer ones have not.

| what was eased | outcome |
| --- | --- |
| 250 forced seeds counted towards the floor on each kind of fault | Back. Every other mixed seed begins with a further fault, and the rarest kind came 54 times, of 20 demanded. That found [a bug](../bugs/load-gives-up-on-a-hung-disk.md). |
| wide seeds rose to 70 | Back at 60. With less memory they make 151 floods of cells, of 100. |
| ambush seeds rose to 400 | Back at 200. Aimed faults give 679 recoveries in floods and 266 in stages that unite links, of 200 each. |
| a refusal in a leader's step was swallowed | It is logged, and fails the simulation. No seed met one. |
| seven drills counted only repeated titles | They count added stages again, as well. |
| drills waited longer for a load | Back for loads of up to 60,000 rows. Larger ones get a second for each 100 rows. |
| `CostPerRowTest`'s guard, `PlannedOrdersTest`'s 300 programs, and the expected failures for zero and the coordinators | Restored earlier. |
| the components drill leaves out the stages before the crash | Back. The report must cover the delay both with those stages and without. That helped to find [an understatement](../bugs/copying-is-misreported.md). |
| `MembershipTest` allows an epoch for each stalled node | Replaced. A sick node with work must be relieved, which takes an epoch. So the same stalls also strike a drained host, and must then cause none. |
| the restart checker counts the twin's stages that derive more | Back. A title that is sealed too often by either count is a restart. In mixed seeds 1 to 851 the two counts never disagreed. |
| it excuses two versions of a helper | Not put back. The old rule still takes seed 379 for a restart, although the log shows two different tables, of which no recovery took either. That seed would pass only because its faults could have taken two hosts. `PromisesTest` shows seven restarts that the exception does not hide. |
| four planted flaws moved from drills to unit tests | Three are caught by drills again. `DAMAGED_SPILLS_ARE_READ` runs in a process of its own, since it may hang. `INPUTS_OF_UNCOPIED_TABLES_ARE_DELETED` needed a new drill. We found no program whose plan reaches `REBUILT_ROWS_KEEP_THEIR_ORDER_OF_ARRIVAL`, which needs a table with no key. It keeps its unit test, and the new drill catches the same mistake in a table with a key. |

[A third checkpoint](../bugs/two-disks-lost-at-once.md) then spared three drills their hardest case, and two planted flaws went uncaught. Those drills now also run on clusters with two copies.

## More seeds

| build | drills | seeds | failed |
| --- | --- | --- | --- |
| `62a64154` | all | 5 to 8 | The three expected failures, the components drill once, and the two below. |
| work that led to `efa06d4b` | `REPEATED_PAUSES` | 1 to 100 | Seed 23, [which was then fixed](../bugs/pausing-node-is-readmitted.md). The others were not rerun. |
| `efa06d4b` | `ALL_KILLED_AND_BACK_ONE_BY_ONE`, `ALL_KILLED_WITH_RIGHT_CLOCKS` | 1 to 48 | None. |

`FAULTS_AS_CELLS_ARE_BROADCAST` failed on seeds 7 and 8. In seed 7 its script waited a minute beside a finished query, which it no longer does.
`CHECKPOINT_FROM_BEFORE_DISCARDED_ROWS` reported over 190 s lost on seed 8, after two crashes and rolled-back checkpoints that explain 130. That run was not traced, and later schedules differ. On `7fb5fc6f` the drill passed 100 seeds. Before the third checkpoint, seed 8 had reported 151 s on a later schedule, which the checker excused.

## A hundred seeds

We counted 64 drills as those of promise 4, and ran the cheapest first, with their limits unchanged. One seed of each takes 13 minutes of a core in all, so 100 of each would take about a day.

| build | drills | seeds | failed |
| --- | --- | --- | --- |
| `abf34d95`, with the changes of `7a758e5d` and `07e8beb4` | `ALL_KILLED_AND_BACK_ONE_BY_ONE`, `ALL_KILLED_WITH_RIGHT_CLOCKS`, `BLACKOUT_AFTER_A_LOAD`, `BLACKOUT_AFTER_AN_INDEX`, `BOTH_EMPTIED_AND_ALL_IS_REPORTED`, `CRASH_BEFORE_MANY_SYMBOLS`, `CRASH_IN_A_PROJECTION`, `CRASH_WITH_MANY_SYMBOLS`, `DRAIN_UNDONE`, `EPOCH_WHILE_REDOING`, `FAULT_DURING_A_CHAIN_OF_REBUILDS`, `HOLDERS_BACK_AT_ONCE`, `LONG_RANGE`, `SECOND_CRASH`, `STAGE_GIVEN_UP` | 1 to 100 | [Seed 95 of the first](../bugs/broken-link-waits-for-its-epoch.md), and [seed 47 of the last](../bugs/outage-left-out.md). Both are fixed. |
| `7fb5fc6f` | `BOTH_EMPTIED_LATE`, `BOTH_EMPTIED_WITH_DERIVED_EDGES`, `BOTH_HOLDERS_RESTARTED`, `CHECKPOINT_FROM_BEFORE_DISCARDED_ROWS`, `DISCARDED_ROWS`, `HOST_OF_AN_UNCOPIED_INDEX_DESTROYED`, `LEADER_BACK_AT_ONCE`, `OWNER_AND_BACKUP_EMPTIED`, `REPEATED_PAUSES`, `STAGE_GIVEN_UP` | 1 to 100 | None. |
| `7fb5fc6f` | `RUN_OF_CRASHES` | 59 | None. |
| `f6283add` | `BACKUP_FOLLOWS_ITS_OWNER`, `BLACKOUT`, `BOTH_HOLDERS_RESTARTED_AMONG_QUERIES`, `CRASH_AFTER_HANDOVER`, `HOST_LOST_IN_A_RECURSION`, `HOST_LOST_IN_AN_EXCHANGE`, `INSTANT_RESTART`, `ONE_CRASH`, `RUN_OF_CRASHES_ON_24_NODES`, `RUN_OF_CRASHES_SHORT_OF_MEMORY`, `RUN_OF_CRASHES_WITH_SPILLED_STATE` | 6 to 9 of each | [Seed 2 of the third](../bugs/both-holders-restarted.md), which is fixed. |

The other drills had one or two seeds besides those of `DrillsTest`, or none. No series was repeated on the final code. Two of 2,500 runs in the full series broke a limit, so further seeds would probably find more.
