# `lost_seconds` left out a stage that no worker remembered

**Found by** a developer of `d16884d6`, by reading, and then on real processes.

**How it showed.** A lone node was killed 45 seconds into a count, and started again. The query ended 48 seconds late, and reported 36. Most of those were there by luck, since a fault is dated by the log's last entry.

**Cause.** Workers time what a rewind undoes, and after a power cut none knows how long the stage had run. The leader made up for that only if the stage was planned with checkpoints, which few are.
It also let the outage pay off that debt, and forgot the debt at the next handover. In a test of the leader, a loss of 120 seconds was reported as 44, and as 63 with checkpoints.

**Fix.** If a stage goes back to its start and no partition has survived, the query is behind until the stage has run for as long again. That is counted from the rewind, and later epochs leave it alone.

**Cost.** After a power cut in the long seal of a stage without checkpoints, the figure includes the sealing that was saved.

**Test.** `OutageTest.aStageThatItSendsBackToItsStartIsLostToo`.
