# Handovers waited for fixed times, whatever they would gain

**How it showed.** After a collapse, seven nodes stayed idle for a minute while three did all the work (`PARTITIONS_RETURN_UNDER_LOAD`).
Elsewhere a handover that gained little came after ten seconds, and rewound every stage.

**Cause.** Five conditions, with waits of 10, 30 and 60 s, had each been added for one case. Only one of them looked at how much an even placement would gain.

**Fix.** One rule, in `HandoverPolicy`: partitions move when the gain is at least the cost. The gain is the fraction of time that the even placement saves, times
how long the wait would otherwise last. Whatever has lasted for a while is taken to last as long again: the oldest stage, the time since the last handover, or, if some partitions
or checkpoints are not ready, the wait for them. The cost is what the last handover's rewind took, from 3 to 30 s, and at least 10 while the stages have not caught up since; for a stage that is sealing or has no checkpoints, it is
doing that stage again. Moves that leave the busiest worker as busy gain nothing. Later queries gain too, so after a minute any handover is worth 30 s, and [no wait makes it worth more](handover-undoes-minutes.md). In that drill the worst delay fell from 89 s to 27.
We first took the cost from the last crash, which is two or three times too much: a node then stayed idle for 50 s to save 5. Waiting until the loss equals the cost, as in
ski rental, was not used where all is ready, since it doubles the worst case and promise 4 is a bound.

**Test.** `RebalancingTest`: `anOldStageGetsANodeBackAtOnce`, `aHandoverWaitsTheLongerTheDearerTheLastOneWas` and
`aStageThatHasNoCheckpointsIsNotBegunAgainForLessThanThatCosts`. The earlier tests and drills of handovers are unchanged.
`PARTITIONS_RETURN_UNDER_LOAD` no longer catches the flaw `HANDOVERS_WAIT_FOR_EVERY_CHECKPOINT`, probably because its index builds now send checkpoints to newcomers.
`aYoungStageIsBegunAgainRatherThanWaitForItsCheckpoints` catches it.
