# A rotten snapshot stopped replacements, and filled disks

**How it showed.** With one bit flipped in its snapshot, the leader sent it hundreds of times a second. The receiver never caught
up, and kept every copy.

**Cause.** Nothing read the snapshot or the closed segments after they were written, and Ratis retries at once.

**Fix.** `LogScrubber` checks them every minute, and every two seconds while another node may need them. If one is bad it takes a
new snapshot from memory. A refused snapshot is sent again after 250 ms, and the receiver deletes earlier attempts.
The check of every minute reads the device, past the page cache, and takes a file that it cannot read for damaged.

**Test.** `LogRecoveryTest.aLeaderWhoseSnapshotHasRottedWritesAnother`, and the scrubber's tests in `LogDurabilityTest`.
