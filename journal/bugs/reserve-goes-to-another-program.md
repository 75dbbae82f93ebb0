# Another program took the log's reserve, and `drop` failed

**Found by** a tester of `abf34d95`.

**How it showed.** A program filled each coordinator's volume, and went on writing. The cluster then answered nothing, so the data set that would have freed the space could not be dropped.

**Cause.** The whole reserve was [given up as soon as the disk was full](election-on-a-full-disk.md), so the other program took that too. The log was then closed for lack of free space, although its open segment had room.

**Fix.** Only half goes at once (`LogReserve`). While any is left the log stays open, and the rest goes piece by piece, just before a vote is written or the log is opened again after a failed write.

**What remains.** Freed space belongs to whoever writes first. A program that never pauses can take those pieces too, and the cluster then waits until there is room.

A fix would have to write into blocks that the log already owns. Ratis writes each vote to a new file, and cuts its open segment to size when it opens the log, so that means replacing its storage. That was weighed and not built.

**Test.** `LogReserveTest`, of which `theLogStaysOpenBesideAProgramThatNeverPauses` is expected to fail. It stands in for the volume with one that never has room. The tester's case needs a mount, and was run only outside the tests.
