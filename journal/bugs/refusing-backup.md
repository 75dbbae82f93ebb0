# Work went on unsaved while a backup refused checkpoints

**How it showed.** Found by reading. A crash then lost all the work since the first refusal. A disk that stays full loses its partitions, or
makes a query yield or fail within seconds. That left the times when the leader waits, as for snapshots to expire, and refusals that it does not hear of.

**Cause.** Firing paused for a checkpoint that is slow, but not for one that is refused.

**Fix.** Firing pauses after ten seconds of refusals, until a checkpoint is confirmed. So that no query waits for ever, the worker reports
a full disk after three minutes, and the leader makes room or fails the query. A query whose answer fits and whose checkpoints do not can
therefore no longer end unsaved.

**Test.** The transcript `checkpoints-refused-for-long`, and `CheckpointSenderTest.firingPausesOnceABackupHasRefusedForAMinute`.
