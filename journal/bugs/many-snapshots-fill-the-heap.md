# Planning the load of 900 snapshots filled the heap

**How it showed.** A node of 1200M ran out of heap making about 350,000 tasks.

**Cause.** Each snapshot was cut as if it were the whole input.

**Fix.** Splits are sized for the whole load.

**The load itself** was then run on synthetic files: 900 snapshots of 33 million particles, with few members each, which gave the real
job's 59,000 blocks. It succeeded on a node of 2G. On one of 1200M it failed at 80%, as [the limits](../../docs/reference/limits.md) say it must: its
blocks had filled the analyst's 20 MiB of the catalogue, and the error asked for more `--memory`. From 5G on, that share is 85 MiB.
Leaving out the blocks' column bounds would save about half, but answers depend on those, so they stay.

**Test.** `SimulationTest.theSnapshotsOfALargeLoadAreCutIntoFewerSplits`.
