# One lost machine stalled a cluster whose coordinator was being drained

**How it showed.** One of three coordinators was drained, and another died while the successor was being sent the log. Nothing
was decided until the dead one was back, although two coordinators and the successor were running. Nothing is lost.

**Cause.** [Only the coordinators that stay](bug-no-leader-after-a-replacement.md) can finish a change. They were asked before
the copy, which can take many seconds, and not after it.

**Fix.** The successor's progress now counts only while they all answer (`Staging`), at the cost of one round trip for each
piece of the log. That leaves the swap itself, a fraction of a second that ends when the successor can vote. To close it, the
successor would have to be admitted before it is a member, and be sent the joint configuration. That brings back the risk of a
stall for good, and was not tried. As in any such stall, a node on an empty folder at the lost address ends the wait.

**Test.** `InterruptedReplacementTest.aDrainSurvivesTheLossOfAnotherCoordinatorDuringTheCopy` passes, and
`aDrainSurvivesTheLossOfAnotherCoordinatorDuringTheSwap` is expected to fail.
