# Work goes on unsaved while a backup refuses checkpoints

**How it showed.** Found by reading. A crash then loses all the work since the backup's disk filled.

**Cause.** Firing pauses for a checkpoint that is slow, but not for one that is refused. A full disk usually loses its partitions, or makes
a query yield or fail, which ends that.

**Fix.** No fix was tried. Pausing is easy, but a query whose answer fits and whose checkpoints do not could then wait for ever. The leader
would first have to fail such a query.

**Test.** `CheckpointSenderTest.firingPausesOnceABackupHasRefusedForAMinute` is expected to fail.
