# A disk that hung in deletions was never noticed

**Found by** an independent review of 7143d708.

**How it showed.** A disk hung just before a drop. Every load and query waited, and the node was not called sick.

**Cause.** The deletions took every disk thread, and were not timed. Nor were `list`, `size`, `revision` and `freeBytes`.

**Fix.** `MeteredDisk` times every call. A deletion may take as long as writing its file, but counts as no bytes moved, or it could hide a slow disk.

**Cost.** A lock at each end of those calls, which was not timed. A hung deletion of a large file is noticed later than other hangs.

**Test.** `MeteredDiskTest`.
