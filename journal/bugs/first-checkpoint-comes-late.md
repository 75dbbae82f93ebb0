# A long pass had saved nothing after 51 seconds

**Found by** the developer who traced [an ordering on real processes](../runs/cost-of-one-crash.md).

**How it showed.** The stage began its checkpoints at about 22 seconds. Its first one had to sort and write every row so far, and firing paused for it. It was whole when the stage was 51 seconds old.
A crash just before then took the stage back to its start, and 41 seconds were reported, where the policy allows 30.

**Cause.** The policy allows five seconds for the first checkpoint. Rows that only wait in a buffer can take as long to sort and write as they took to come.

**Fix.** A single pass knows how much of its input is left. If it expects to take over a minute, it begins checkpoints at eight seconds. A forecast can only bring checkpoints forward, unlike [the one that was withdrawn](checkpoint-forecast.md).

**Cost.** Such a pass writes more and smaller runs at first. One that is slow only at its start may send checkpoints that it did not need.

**What is left.** A pass of under a minute, and a recursion, still begin at up to 25 seconds.

**Test.** `CheckpointPolicyTest.aPassThatWillTakeMinutesIsSavedWhileItsFirstCheckpointIsSmall`.
