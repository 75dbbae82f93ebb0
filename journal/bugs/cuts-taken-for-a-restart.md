# The simulator took further cuts of a join for a restart

**How it showed.** Calm seed 516 broke `QueriesNeverRestart`: "first joins of s1" was sealed five times, once before a change of leader and four times after it, and twice on the twin.

**Cause.** The checker compares titles, and all the cuts in a relation's rules have the same one. The query read a saved answer and its twin a load, so their plans differed.
The coordinators' log shows that the three tables from before the change of leader were not derived again. One later cut was, with no fault in between: the plan dropped it when an index appeared, and came back to it.
That costs time, which `RepeatedStages` bounds.

**Fix.** For that title alone, the checker also reads the log. It still complains unless the log shows that no table was sealed by two stages that began in different epochs,
and that no cut from an earlier epoch was dropped before a sealed stage had read it, and followed by another of the same relation. The second condition came from a review, which planted two restarts in this seed: the cuts were thrown away after the recovery,
and derived again under the same names or under new ones. The old checker caught both, the first condition only the former, and the two together catch both.

A second reading found one more restart that only the old checker would catch: a cut is indexed, and then both are thrown away. Building an index now does not count as reading the cut.
A cut that is kept but ignored would still pass, but the leader drops whatever a plan does not need when the next stage starts. All other titles are judged as before.

**Test.** `PromisesTest.cutsThatShareATitleAreARestartOnlyIfOneTableIsSealedAgain`, `aCutThatOnlyItsIndexHasReadIsUnread` and `aCutThatIsDroppedUnreadAfterARecoveryIsARestartWhateverReplacesIt`, and the seed in `SimulationTest`.

## The same with two versions of a helper
**How it showed.** Seed 379: "groups of mean in r5" was sealed twice around a recovery, and once on the twin. The log shows two tables of different names. The first was sealed after
the recovery, read by an error check and then dropped. The second was made from a restricted relation, for which the twin's samples chose another plan. Nothing was done again.

**Fix.** Any other title that is sealed more often than on the twin is still a restart, unless the log shows all of this: no name of the query was sealed in two epochs, the title's tables
had different names, and each was dropped in the epoch in which it was begun or last read. A query that admits to losing both copies of a table gets no such benefit.
The cuts' rule was not reused, since it would pass a table that was read once and then thrown away by a recovery.

**Test.** `PromisesTest.twoVersionsOfAHelperAreARestartUnlessTheFirstOutlivedTheRecovery`, with seven restarts that must be caught.

**A second reading** found one restart that only the old checker caught. The first version is read and dropped, a recovery throws away its reader's table, and a new plan makes
a second version for another reader. A second version now counts as a restart if anything that was made from the first had been dropped in that way.
