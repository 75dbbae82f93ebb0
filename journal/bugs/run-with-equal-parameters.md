# An append took another run with equal parameters

**Found by** an independent review of 7143d708. It was known when [the record](../decisions/simulation-record.md) was designed.

**How it showed.** `--append` took snapshots of another run if every recorded parameter and count was equal, and none of the loaded snapshots had been overwritten.

**Cause.** A snapshot's files name neither their run nor the snapshot before them.

**Fix.** The record keeps up to 64 pairs of dark-matter particles that share a group in its latest snapshot (`Tracers`). An append looks for them in its first and last new snapshots, and is refused unless a quarter of the pairs
still share a group (`ContinuityCheck`). A run whose own snapshots have failed that test, as made-up data may, is exempt until they pass it.
We first drew pairs from as few as 32 particles, and a tester had a sound append refused when that one halo dipped under the finder's limit. It now takes 512.

| not chosen | why |
| --- | --- |
| Refuse without a loaded snapshot in the folder. | Runs delete or archive old snapshots, so this refuses sound appends. |
| Record the folder's path. | Sound runs are moved, and a second run is often written where the first was. |
| Compare all members in a query. | The snapshot would be loaded before it is refused. |

**Cost.** The record grows by up to 2 KB. Planning reads particle ids until it has found the pairs, and at most 2^28 rows of each of two snapshots. That was not timed on a large run.

**Still open.** Nothing is shown for a snapshot that is earlier than the latest loaded one, since haloes come apart backwards in time. Nor is it for the first append after an upgrade or after the latest snapshot was dropped or replaced,
for a snapshot with hardly any haloes, or for a run so large that the search meets few of the pairs. Two runs from the same initial conditions have nearly the same haloes, and pass. The `--types` that are stated for a data set with no record are believed.

**Tests.** `SimulationSurveyTest.anotherRunWithEqualParametersIsRefusedThoughNoLoadedSnapshotIsBesideIt`, which has the earlier snapshot as an expected failure, and `aRealRunIsRecognisedAcrossAnyGap`.
