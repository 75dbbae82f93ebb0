# `drain` said that a coordinator could be stopped

**How it showed.** Two coordinators were drained and retired, and the cluster had no quorum again.

**Cause.** A drain moved partitions only, and only absent coordinators were replaced.

**Fix.** A draining coordinator is replaced by a worker, and `drain` waits until that change is committed. A leader first hands
over, which running queries see as a recovery. The drain is refused if no worker could take the place, or if there are fewer than
three coordinators.

**Test.** `CoordinatorReplacementTest`, and `ReconfigurationTest.aLeaderThatIsToLeaveHandsOverFirst`.
