# A coordinator on an old disk never caught up

**How it showed.** Under random faults, a coordinator was put back on a copy of its disk from just after it was deposed. It never
voted again while that leader led. If this happened during a replacement, nothing more was committed.

**Cause.** The old log ended in entries that were never committed, so the leader had to search backwards for where they part.
After each step Ratis returned to the last entry that the coordinator had acknowledged on its newer disk.

**Fix.** The leader forgets what a follower has acknowledged as soon as that follower asks for an earlier entry. It costs nothing.

**Test.** `BadDiskTest.itCatchesUpFromAnOldDiskWithEntriesThatWereNeverCommitted`.
