# A power cut emptied the snapshots that coordinators were sent

**How it showed.** The coordinators were replaced in turn, and all power was cut within 30 seconds. Their snapshots had 0 bytes,
and the catalogue was gone.

**Cause.** Ratis never syncs a snapshot that it receives, nor any folder, so the names of new segments and of `raft-meta` were not
durable either. And a log that was reopened after a failed sync was read from the page cache.

**Fix.** The snapshot is synced before it takes the old one's place, and the folders before the answer. The segments' folder is
synced with every flush and every vote, which costs a second sync for each commit. The open segment is written again at each
start. A crash between Ratis's two renames is undone.

**Test.** `LogDurabilityTest` watches the syncs and writes with the flight recorder.
`LogRecoveryTest.aSnapshotSurvivesDamageToItsDigestAndACrashWhileAnotherTakesItsPlace`.
