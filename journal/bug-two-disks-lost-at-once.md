# Two disks that are lost at once cost the whole stage

**How it showed.** A partition's owner and its backup come back empty when the stage is 110 s old, and it is done again from its start.

**Cause.** A partition's state is in its owner's memory and on one backup's disk. Both are gone.

**Fix.** No fix was tried. It would take a third copy of every checkpoint. The answer is exact, and the loss is reported.

**Test.** `DrillsTest` expects `BOTH_EMPTIED_LATE` to fail.
