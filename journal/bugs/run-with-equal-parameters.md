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

**Second fix.** The tracers show nothing for an earlier snapshot, for a run with hardly any haloes or a very large one, or after an upgrade, and two runs from the same initial conditions pass. Each such append was taken on trust.
Now an append needs a sign that it is of the run (`SameRunCheck`). Any one of these will do:

- Its folder has a loaded snapshot, unchanged.
- Its snapshots are later, and lie in the folder of an earlier load. This is the daily append, even if the run deletes its snapshots or is restarted with other parameters.
- Its snapshots are later, the tracers stay together, and every parameter and build option is as before. This covers snapshots that are staged in a new folder each day.
- The user says `--same-run`. That overrides no evidence of another run.

The table's first two options were each too strict as a refusal, and serve well as signs.

A tester of that fix found that `--replace` without `--snapshots` escaped every comparison. It left out of the record all the snapshots that were chosen, although only those in the folder are replaced. It now leaves out just those
(`test_a_replacement_is_compared_with_the_snapshots_that_it_leaves`).

**Its cost.** The record has two digests for each of up to 16 sources. `--same-run` is needed for earlier snapshots in a folder that has none of the loaded ones. It is also needed once after an upgrade, if every loaded snapshot has been deleted.

**What no reader can notice.** A second run is written into the first one's folder, every snapshot up to the latest loaded one is deleted from both, and the tracers cannot tell them apart. Its files are then those of a sound daily append.
The `--types` that are stated for a data set with no record are believed.

**Tests.** In `SimulationSurveyTest`, those from `anotherRunWithEqualParametersIsRefusedThoughNoLoadedSnapshotIsBesideIt` on, and `test_an_append_that_its_files_cannot_vouch_for_needs_a_word`. `soIsAnotherRunWithFewParticles` is the expected failure.
