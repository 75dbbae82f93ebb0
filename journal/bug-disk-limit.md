# A node took more than `--disk`

**How it showed.** With `--disk 64M`, a coordinator's folder reached 74.1 MiB, of which `store/` had 64.1.

**Cause.** The limit applied to `store/` alone, and not to the log or its reserve. It did count parity. But it counted each file by its length, though a small one takes a whole block, and several writers could be given the same free bytes.

**Fix.** `StoreLimit` measures `consensus/` once a second, and takes it off the limit. Every node sets aside at least 12 MiB for that, since it may become a coordinator. It also leaves a sixteenth of the limit, up to 256 MiB, for the log to grow into. Files count in blocks of 4 KiB, and before they are written. So tables have up to 268 MiB less room under the same `--disk`, or less still beside a large log, and a limit under 32 MiB is refused. The log itself is never refused, because a drop needs it. If it grows by more than its margin while `store/` is full, the folder is over the limit until something is dropped.

**Test.** `DiskLimitTest` and `FileDiskTest.aSmallFileTakesAWholeBlockOfTheLimit`. The race between writers has no test of its own.
