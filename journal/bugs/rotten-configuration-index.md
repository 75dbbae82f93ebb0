# One bad bit could make a coordinator forget who the coordinators are

**How it showed.** One bit was flipped in the index in a coordinator's `raft-meta.conf`. It caught up, but then knew no coordinators, so it could neither stand nor give a full vote. The loss of the leader would have stalled the cluster.

**Cause.** The file has no checksum, and its index, unlike [its names](rotten-list-of-coordinators.md), appears only once. Ratis discards a list whose index is beyond the next entry that it is sent.

**Fix.** The file is needed only for a list that the snapshot covers, so its index is cut down to the snapshot's, and it is ignored if there is no snapshot. Every list in the log then takes precedence, whatever the index was. That costs nothing.

**Test.** `LogRecoveryTest.aWrongIndexInThatFileCostsNoVote`.
