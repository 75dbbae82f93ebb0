# A snapshot made a coordinator forget a replacement

**How it showed.** Found by reading, as a relative of [the forgotten configuration](forgotten-configuration.md), and then played in three ways. In each, a coordinator with a long log
took former coordinators for its peers. That they then elect it, or that a leader commits with them, was not played.

**Cause.** Each chunk of a snapshot carries its sender's latest configuration.

- Ratis adopts and stores that even if it refuses the chunk, as from a deposed leader or as already installed, and forgets every later one. One late chunk was enough.
- That configuration may lie after the snapshot. Ratis forgets it with the first entries that follow, and falls back on the one that it had before the snapshot, until the entry itself arrives.
- Ratis stores it only after it has put the snapshot in place, and ignores a failure. A crash between the two left the former list beside a snapshot of one chunk.

**Fix.** `ConfigurationGuard` takes the configuration out of a chunk from an earlier term, or of a snapshot that is no newer than what the follower knows to be committed. It dates any other
no later than the snapshot, as `LogRecovery` does when the log is opened, and stores it before Ratis sees the chunk.

**Cost.** A chunk waits for entries that are being written.

**Later.** A chunk that was held up while the log was closed and opened again could still write that file. [That is fixed too](chunk-outlives-its-log.md).

**Test.** In `ReconfigurationTest`, `aSnapshotThatComesLateUndoesNoReplacement`, `norDoesASecondCopyOfTheLatestSnapshot`, `theEntriesAfterASnapshotUndoNoReplacement` and `aSnapshotIsNeverKeptWithoutItsCoordinators`.
