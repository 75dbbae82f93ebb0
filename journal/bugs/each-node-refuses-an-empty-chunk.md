# A load on each node refused a machine whose only chunk was empty

**How it showed.** Found by an independent review of 7143d708. Each machine held the chunk that it had written. One chunk had no stars, and the load failed for a missing column.

**Cause.** Columns count as misnamed if no file has them, and each node judged that by its own files.

**Fix.** A node's share reports the error in `without_columns`, and the client raises it only if no node has the columns.

**Test.** `LoadTaskPlannerTest.aShareMayHaveOnlyEmptyChunks` and `EachNodeLoadTest.columnsAreMisnamedOnlyIfNoNodeHasThem`.
