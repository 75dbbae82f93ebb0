# A full thin volume failed every query

**Found by** an independent review of 7143d708.

**How it showed.** Writes succeeded and syncs said "No space left on device". The node kept its partitions, and the status was healthy.

**Cause.** `DiskMonitor` saw only writes.

**Fix.** It also sees the syncs and renames of parts, and reports the disk as full when one is refused. It costs nothing.

**Test.** `ColdReplicaTest.aDiskThatRefusesOnlyItsSyncsIsReportedAsFull`.
