# A disk that failed in one operation went unnoticed

**Found by** an independent review of 7143d708, by reading.

**How it showed.** An I/O error of a read, a mapping, a `stat` or a deletion was never classified, so such a node stayed up and kept its partitions. One hung page of a mapped file stalled queries for ten minutes.

**Cause.** A failed read may be one bad sector, which must not end the node. A page fault is no call, so nothing timed it. The disk's speed test also counted its own reads as paging, which excused any hung call.

**Fix.** `DiskErrors` classifies every failure. It repeats a failed call on a new file, and the node exits only if that fails too. A worker that seems to run and gets no processor time counts as a call to the disk (`PageWaits`), and paging excuses no stall beyond five seconds.

**Test.** `DiskOperationsTest` fails and hangs each operation in turn on real processes, through a preloaded library. It hangs pages with `userfaultfd`.
