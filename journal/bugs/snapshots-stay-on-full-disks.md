# Disks over their limit gave no warning, and refuse `drop --snapshots`

**Found by** a tester of `abf34d95`, who lowered `--disk` below what was stored.

**How it showed.** Queries got a 503, but the status had no warning. `drop --snapshots` was refused too.

**Cause.** The status named a full disk only if its node lacked copies. A drop of snapshots is a load, which writes the rows that stay before it frees anything.

**Fix of the first.** The status names a node that holds more than `--disk` allows. That alone does not make the cluster degraded, since a restart of one node after another, with a higher limit, waits for that word to go.

**The second is open.** Letting the request in would only move the refusal to its first write. Freeing the old files first would leave the rows that stay with no copy after a crash.
A stored filter on each relation would need no room, but would free none either, and every reader, backup and refresh would have to apply it. Drops of whole relations, data sets and queries work, and make room.

**Test.** In `LogRoomTest`, `aLogThatHasOnlyItsMarginLeftTakesNothingButDrops` failed without the warning, and `snapshotsCanBeDroppedFromFullDisks` is expected to fail.
