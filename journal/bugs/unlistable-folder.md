# A folder that could not be listed stalled the cluster

**Found by** a tester of 7143d708.

**How it showed.** After a restart, one worker's `store/parity` was a file. It kept its partitions, and every load and query waited.

**Cause.** A node ignores storage messages until its first listing, whose error was dropped and tried again for ever.

**Fix.** A listing that fails for a lasting reason is a broken disk, so the node exits and says why. The others take its work.

**Cost.** That node is away until its folder is mended or emptied.

**Test.** `LostDiskTest.soIsOneThatCannotBeListed`.
