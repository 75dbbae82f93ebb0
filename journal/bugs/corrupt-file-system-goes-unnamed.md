# One node's corrupt file system failed every load

**Found by** a tester of abf34d95.

**How it showed.** One node of five got `EBADMSG` or `EUCLEAN` from one folder, as ext4 and XFS give for a bad directory. It stayed up and kept its partitions. Every load failed, and queries failed as "the disks are full" or stood still.

**Cause.** Only `EIO` and `EROFS` counted as a broken disk. The leader would still have relieved a node that refuses to store parts, but the first call of each write, which deletes an old draft, was not reported as a refusal.

**Fix.** Eight more errors of a device or a file system count as `EIO` does. A failure to delete a draft is a refusal, whatever its error. It costs nothing.

**Test.** `LostDiskTest.soIsOneWhoseFileSystemIsCorrupt`, which failed without the fix.
