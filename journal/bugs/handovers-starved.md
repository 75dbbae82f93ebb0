# Handovers waited for checkpoints that never came

**How it showed.** A drain starved beside one long query and a stream of short ones. A node that returned stayed idle through a long single
pass, and on two hosts through any long stage.

**Cause.** A new owner needed a checkpoint of every running stage, unless all were young. A single pass sent a newcomer none. An owner and
its only backup could not change places.

**Fix.** Nodes report the oldest stage that they could not take over. After a minute's wait, only the stages that would be costly to redo
need checkpoints. A single pass sends them, unless it [only copies rows](crash-in-an-index-build.md). Where no third host can stand in,
owner and backup change places; if the new owner dies before its first checkpoint, the stage [waits for it](both-holders-restarted.md).
`FileReport` has changed.

**Test.** `RebalancingTest.aHandoverDoesNotWaitForCheckpointsOfShortStagesBesideALongOne`, and the drills `RETURN_BESIDE_TWO_ANALYSTS` and
`RESTART_ON_TWO_HOSTS`.
