# Planning the load of 900 snapshots filled the heap

**How it showed.** A node of 1200M ran out of heap making about 350,000 tasks.

**Cause.** Each snapshot was cut as if it were the whole input.

**Fix.** Splits are sized for the whole load.

**Test.** `SimulationTest.theSnapshotsOfALargeLoadAreCutIntoFewerSplits`.
