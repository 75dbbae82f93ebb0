# Two disks that were lost at once cost the whole stage

**Who found it.** The drill `BOTH_EMPTIED_LATE`.

**How it showed.** A partition's owner and its backup came back empty when the stage was 110 s old. The query ended 123 s late. Promise 4 speaks of one worker's crash, so this lies beyond it.

**Cause.** A partition's state was in its owner's memory and on one backup's disk. Its facts follow from firings of every generation since the stage began, and no message is logged.
So each of those firings had to be repeated, which takes about the stage's age. With two copies, no recovery can do better.

**Fix.** A stage of more than one pass also streams its checkpoints to a cold replica, once a partition has gone 35 s without an epoch (`ColdCheckpoints`). The search for checkpoints tries that node too.

**Attempts that failed.** The first sent every checkpoint to the cold replica, and gained nothing, probably because the search did not know of that copy.
The second reported 21 and 23 s in the drill, but kept the third stream up at any price. In `SLOW_BACKUP` it doubled the traffic on a slow link, and the query missed its deadline. So the stream is now given up when a checkpoint takes five seconds, or is refused.

**Cost.** Such a stage writes one more full checkpoint, and from then on sends its checkpoints twice. In `CostPerRowTest`, five of the slow simulated queries send and write 10 to 22% more bytes. It was not timed on real processes.

**Still open.** The stage still starts again in these cases.

| case | why it was left |
| --- | --- |
| It reads a derived table that had been copied. | That table has two copies, and both are gone. A third would slow the seal of every long stage. |
| It is one pass, such as an index build. | Its checkpoints are all of its rows. |
| Its checkpoints are slow, or a large partition has moved. | A new stream would make firing wait, and so make one crash dearer. |

**Test.** `BOTH_EMPTIED_LATE`, and the two tests of a cold replica in `CheckpointSenderTest`. `DrillsTest` expects `BOTH_EMPTIED_LATE_WITH_A_DERIVED_TABLE` to fail.
