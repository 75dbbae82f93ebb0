# Snapshots filled the disks, and the query was failed for it

**How it showed.** With `--disk 250M`, an analyst took eleven snapshots of the operator's query, which then failed because the disks were full. Seventeen of her snapshots also pushed out the owner's.

**Cause.** A snapshot asked for no space, and `SpaceManager` knew nothing of snapshots. The newest 16 were counted for the query, whoever had taken them.

**Fix.** `SnapshotSpace` refuses a snapshot unless it leaves room. If a query would still have to yield or fail, it waits up to two minutes for large snapshots to expire, since they are promised that long. The last resort is to delete the table that the next snapshot would be merged with, after which there is none until the relation is complete. Each analyst has their own newest 16.

**Test.** `DiskSharingTest`: `aSnapshotThatWouldFillTheDisksIsRefused`, `aQueryWaitsForSnapshotsToExpireRatherThanFailAndNoLaterOneShowsLess` and `anotherAnalystsSnapshotsDoNotPushOutTheOwners`.
