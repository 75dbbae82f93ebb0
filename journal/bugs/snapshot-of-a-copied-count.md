# A snapshot could have shown two values for one key

**How it showed.** By comparing the stores of random programs under several sets of thresholds. One plan merges a `count` or `min` relation in its store. Another
derives it elsewhere, and copies the final rows into a set with the same route. No query was seen to go from one such plan to the other, but nothing rules that out.

**Cause.** A stage that was planned again [built on its predecessor's snapshot](outsiders-snapshot-pins-a-plan.md) whenever their routes were equal. A set would have kept
a key's earlier value beside its final one.

**Fix.** It does so only if its store keeps each key's best value, or the relation is itself a set. Otherwise snapshots repeat the rows that were last shown until the copy is complete.

**Test.** `QueryingTest.aCopyOfFinalValuesIsNotUnitedWithASnapshotOfEarlierOnes`, which plays the planner's change of mind.
