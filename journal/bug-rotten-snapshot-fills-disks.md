# A rotten snapshot stopped replacements, and filled disks

**How it showed.** With one bit flipped in its snapshot, the leader sent it hundreds of times a second. The receiver never caught
up, and kept every copy.

**Cause.** Nothing read the snapshot or the closed segments after they were written, and Ratis retries at once.

**Fix.** `LogScrubber` checks them every minute, and every two seconds while another node may need them. If one is bad it takes a
new snapshot from memory. A refused snapshot is sent again after 250 ms, and the receiver deletes earlier attempts.
The check reads through the page cache, as the sender does, so rot under cached pages is found only at the next boot.

**Test.** `LogRecoveryTest.aLeaderWhoseSnapshotHasRottedWritesAnother`.
