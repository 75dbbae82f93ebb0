# A sick node deleted the third copy

**Found by** an independent review of 7143d708.

**How it showed.** On three hosts, a node that was starved for half a minute deleted all its files.

**Cause.** It held no partitions, so its files were spare once two hosts had confirmed theirs.

**Fix.** A sick node keeps its loaded and saved data. That costs the room, until it is well again.

**Test.** `ColdReplicaTest.aSickNodeKeepsItsThirdCopy`.
