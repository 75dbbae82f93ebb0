# A handover that had waited long could begin a stage of minutes again

**How it showed.** In a review of [the rule for handovers](handover-waits.md), and then in a test of the leader. A node that was back waited a quarter of an hour,
since it had no checkpoints of an old stage. When that stage ended, the node was given its partitions although it had none of another stage either, which had run for five minutes.
No release had this.

**Cause.** A stage need not have checkpoints at the new holders if doing it again costs less than the wait has cost so far. That sum had no bound, so
neither had the work that a handover could undo, also for a query that had met no fault. A drain counted a third of its wait in the same way.

**Fix.** The sum counts for at most 30 s, as under the earlier rule. So a node may again stay idle until an older stage has checkpoints there, or ends.

**Test.** `RebalancingTest.aStageOfMinutesIsNotBegunAgainHoweverLongANodeHasWaited`.
