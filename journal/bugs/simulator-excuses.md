# The simulator excused too much, and could not see a restart

**How it showed.** Each further crash or disturbance excused a flat minute, so a seed of eight crashes was excused more than its deadline. One brief shortage excused
every later failure of that kind. In the drill `STAGE_GIVEN_UP` a query starts again from its first stage, and `QueriesNeverRestart` passed it without a word.

**Cause.** The stricter rule for excuses had been put into the outside checker only. `FailsOnlyWithCause` remembered that there had been a shortage, but not when.
A status lists every attempt, so its list of sealed stages only ever grows.

**Fix.** A further fault excuses the time for which it lasted, and the recovery that some query reported for it. A blackout still excuses a minute, and so do crashes that overlap, such as the
seven at once in `PARTITIONS_RETURN_UNDER_LOAD` (2 of 4 seeds were up to 73 s late). So do a destroyed host and a full disk,
which take a node away for the rest of the query: without that, `COORDINATORS_DESTROYED` and `DRAIN_UNDONE` blamed a crash for the smaller cluster. Only lost checkpoints excuse
earlier work. A shortage excuses failures for 15 seconds after it ends. A title that is sealed again after a recovery is counted against the fault-free twin, because rounds
and slices share titles. A restart is a listed excuse if the faults could have taken two hosts at once, and otherwise a breach.

**Test.** `PromisesTest`: `aSecondFaultExcusesOnlyWhatItExplains`, whose limits fell from 120 and 130 seconds to 63 and 72, `aShortageExcusesNoFailureLongAfterIt` and
`aStageThatIsSealedAgainIsARestartUnlessItAlwaysIs`.
