# Undoing a drain changed owners without an epoch

**How it showed.** The old owner went on evaluating, and its checkpoints were ignored. A later crash lost all the work since.

**Cause.** A node with a full disk is used only while the others are too few. When they were enough again, its partitions moved in a commit
that began no epoch.

**Fix.** Every change of placement that no fault caused compares the owners, and begins an epoch if they differ.

**Test.** The drill `DRAIN_UNDONE`.
