# The checkers still excused more than the promises allow

**How it showed.** Someone who had not written them compared each excuse with the promises of release 0.1.0.

| excuse | verdict |
| --- | --- |
| In the simulator, any fault that was not a crash excused a restart, even an election or a new host | **Too weak.** Now only a partition, a blackout or two faults at once do. Outside, a partition must last a second |
| A full disk excused a further minute | **Too weak.** It excuses its time and its recovery, as promised, and [the system was mended](idle-after-a-full-disk.md) |
| A destroyed host excused a minute | As promised for a crash that lasts so long. It now excuses less if the query ends sooner |
| A stage is repeated after both its holders were away | Kept, but [every query now waits 30 s for them](sealed-table-not-awaited.md). P5 speaks of one crash, and the only other choice is to stall until they return. The old checker could not see a restart at all |
| A restart beside a paused leader, and a second kill during a recovery, count as several machines | Kept. Two hosts are out at once, which is the promises' own definition, and it excuses less than it did in 0.1.0. [The stall](restart-needs-every-coordinator.md) has its own test |
| A report counts for no more than the query's age | Kept. No query can have lost more |
| Two emptied disks are held to 60 s only in a stage of 30 s | Weaker than promised. `BOTH_EMPTIED_LATE` is the strict form, and [has its own entry](two-disks-lost-at-once.md) |
| A shortage excuses a failure for 15 s | Kept. It was lengthened after seed 9005 failed, and then restored: [that seed](late-failure-after-a-shortage.md) is an expected failure |
| The flaw `NARROWED_ROWS_REMEMBERED_AS_SENT` had been moved from `NARROWED_JOIN` to a unit test | **Too weak.** That drill derives both sides of its join in one firing, so they had nearly always met before the crash. In `NARROWED_JOIN_WITH_LATER_FACTS` one is derived from the other, and every seed tried catches the flaw |

**Cause.** Each had been written to let a failing run pass, or to match what the system did.

**Fix.** As in the table. A further crash still excuses the loss that the cluster reports for it, so [a fuller `lost_seconds`](lost-seconds-leaves-out-handovers.md) excuses more than the old one did.
So both checkers now grant a reported recovery 30 s at most, where they granted 60, and the simulator grants a further crash 15 s. The runs of crashes need 5 s for each. Below that, the excuse still follows the report.

**Test.** `PromisesTest`: `aFaultOfOneHostNeverExcusesARestart`, `aSecondFaultExcusesOnlyWhatItExplains`, `aDearerReportDoesNotExcuseMore`,
`aPartitionDuringAShortageHoldsUpTheFailureForOneLostCommit` and `aPartitionExcusesNoQueryThatBeganLongAfterTheShortage`.
`CheckersTest.aRestartThatIsOwnedUpToIsExcusedOnlyByTheLossOfTwoHosts`, and `PlantedFlawsTest`.
