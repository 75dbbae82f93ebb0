# Another analyst's snapshot kept a stage on a poor plan

**How it showed.** By reading. Once any analyst had taken a snapshot of a running stage, that stage was not planned again for a hub or
a wrong estimate. The answer was right, but could come much later.

**Cause.** A stage that was planned again could not merge with its predecessor's snapshots, so it could show no progress without taking
back what was shown.

**Fix.** Only a snapshot that the query's owner asked for keeps a stage on its plan. The log has a new field for that. A stage now merges with its predecessor's snapshots whenever it
partitions and [merges](snapshot-of-a-copied-count.md) the relation alike, as previews of components already did. If it does not, snapshots repeat the rows that were last shown until the relation is complete. That is
the cost: there, another analyst's snapshot makes the owner's stale, where it used to make her query slow.

**Test.** `QueryingTest.anotherAnalystsSnapshotDoesNotKeepAStageOnItsHub` and `aStageThatWasPlannedAgainBuildsOnItsPredecessorsSnapshot`.
