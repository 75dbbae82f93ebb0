# A dozen snapshots, or a dozen running queries, ended a coordinator

**How it showed.** On nodes of 600M, a coordinator ran out of heap after nine snapshots of queries with 24 outputs, or after 13 such queries with no snapshots.

**Cause.** Every table of a snapshot or a running query kept the planner's sample, up to 6 MiB for each stage, and no budget counted those tables.

**Fix.** Snapshots keep no samples, and are charged to the analyst who took them. Running queries' samples shrink as they near half of the coordinators' room, which can make their plans worse. If their tables still overdraw it, the analyst who holds most loses their largest query. Queries also wait to begin while their analyst's ended ones are over the share.

**Test.** `StateSizeTest`: `samplesOfRunningQueriesShrink`, `aSnapshotKeepsNoSample` and `aQueryWhoseTablesOverdrawTheBudgetFailsAlone`.
