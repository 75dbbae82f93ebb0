# The replicated state outgrew its snapshot, and the cluster never started again

**How it showed.** 120 programs with a long comment in Japanese, or 764 empty loads with a long relation name, were all accepted. At their next snapshot the coordinators ran out of heap, and they did so again at every start.

**Cause.** Each kind of entry estimated its own size. Programs were charged by characters, and data sets, relation names, outcomes and outputs not at all. A snapshot was built in one array and copied three times.

**Fix.** `Footprint` measures every field of an entry, and `Catalogue` remembers the result for the budgets. A table that no data set owns is charged to the query that names it. Snapshots are written and read an entry at a time, in the same format, so a state that is already too large opens. Each entry is now measured on every node that gets it, and a snapshot is encoded twice.

**Test.** `StateSizeTest`, and `CommittedStateTest.aSnapshotIsWrittenAnEntryAtATimeAndIsStillOneLogEntry`.
