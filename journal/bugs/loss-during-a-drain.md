# One lost machine stalled a cluster whose coordinator was being drained

**How it showed.** One of three coordinators was drained, and another died while the successor was being sent the log, or during the swap itself. Nothing
was decided until the dead one was back, although two coordinators and the successor were running. Nothing is lost.

**Cause.** [Only the coordinators that stay](no-leader-after-a-replacement.md) could finish a change. They were asked before
the copy, which can take many seconds, and not after it. And the successor had no vote until the change was over.

**Fix.** The successor's progress counts only while they all answer (`Staging`). Its admission is now in the log that it is sent, so it can vote as soon as it is a member, also for
a successor to the leader. It starts no election timer until its log names it, since Ratis would then close that log, and the status counts it only from then. If one of those that stay is lost during the swap, the leader sends the joint configuration to the leaving and the joining node after all. It sends only what it has
synced, so neither can have the longest log. The cost is one more commit for each replacement, and a risk with two faults: if the leader's disk is then lost too, before the first has caught up,
the operator must [copy a log](../../docs/operations/repair.md#a-coordinator-that-is-gone). If a snapshot happens to be taken between the admission and the copy, the successor is admitted afterwards as before.

**Test.** In `InterruptedReplacementTest`, `aDrainSurvivesTheLossOfAnotherCoordinatorDuringTheCopy`, `aDrainSurvivesTheLossOfAnotherCoordinatorDuringTheSwap`, and
`theOthersGoOnWithoutAnyOneNode`, which stops each of the four nodes at each step.
