# A single pass went without checkpoints on a hopeful forecast

**How it showed.** Found by reading: a pass could go 240 s unsaved.

**Cause.** The forecast spread the lost work evenly over a node's backups, which is untrue of a lost host or of one large group. Its clock
started again in each epoch.

**Fix.** The forecast is gone. Every stage has checkpoints once it is 20 s old. A longer index build therefore sends and writes its rows
once more; that was not timed at scale.

[A later estimate](../decisions/when-to-checkpoint.md) allows for all three faults.

**Test.** `CheckpointPolicyTest.anOlderPassWithOneLargeGroupIsSavedHoweverManyBackupsMightShareIt`.
