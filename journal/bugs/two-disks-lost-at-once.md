# Two disks that are lost at once cost the whole stage

**How it showed.** A partition's owner and its backup come back empty when the stage is 110 s old. The query ends 123 s late.

**Cause.** A partition's state is in its owner's memory and on one backup's disk. Both are gone. Its facts follow from firings of every generation
since the stage began, and no message is logged. So each of those firings must be repeated, which takes about the stage's age. With two copies, no recovery can do better.

**Fix.** None is possible with two copies. The promises cover the loss of one machine: promise 3 says so, promise 4 speaks of a worker's crash, and P59 says what happens beyond that.

Input now has [a third copy](../decisions/three-copies.md), so the query goes on and ends exactly. Checkpoints still have two, since a third would slow every long stage.

We tried sending every checkpoint to the cold replica too. `BOTH_EMPTIED_LATE` still failed on both seeds that we ran, and we did not trace why. A likely cause is that neither the choice of a new owner nor the search for checkpoints
knows of that third copy. The change was not kept.

| after both holders are lost | what is kept |
| --- | --- |
| either returns with its disk | [its checkpoint](both-holders-restarted.md), and all tables |
| both are empty, and the query needs none of their input | the exact answer, at the cost of the stage's age, and of making any lost table again |
| both are empty, and it does | no wrong or partial answer: the query stalls and names what is missing |

**Test.** The drill `BOTH_EMPTIED_LATE_COSTS_ONLY_THE_STAGE` holds the second case to the stage's age and 60 s. `DrillsTest` still expects
`BOTH_EMPTIED_LATE`, which allows only 60 s, to fail.
