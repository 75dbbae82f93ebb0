# Copies whose partition folders differed loaded as a mixture

**How it showed.** Found by an independent review of 7143d708. A folder `snapshot=3` had been renamed to `snapshot=4` on two machines of three. `load --on-nodes` gave some rows each number.

**Cause.** The fingerprint of a node's files covered only the last step of each path.

**Fix.** It also covers every folder of the form `key=value`. It still leaves out the other folders, since each machine's link may lead to another disk.

**Test.** `LoadTaskPlannerTest.partitionFoldersAreCompared`.
