# `snapshots_of` gave a tag its data set's snapshots

**Found by** a tester of 5ef20a8a.

**How it showed.** An answer from a tag alone changed when a snapshot without haloes was appended to the data set.

**Cause.** The simulation was found by looking for the input's tables in the query's data sets, and a tag shares tables.

**Fix.** `RecordedSnapshots` takes the data set that the input is bound to. It costs nothing.

**Test.** `test_a_tag_has_its_own_snapshots`.
