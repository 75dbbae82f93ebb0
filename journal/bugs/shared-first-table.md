# After an upgrade, an append deleted a relation's earlier rows

**Found by** a tester of 7143d708.

**How it showed.** Under 0.1.0, two relations of the same types each began with an empty clustered load, and were appended to. After the upgrade, one more row
left the second with 1 row of 5,001. A query that read both ended every leader in turn.

**Cause.** 0.1.0 gave such loads one shared table. `OlderFormats` took a relation to be upgraded if its first table had a span, so it skipped the second. That
kept `loadedRows` at 0, which `DatasetManager.extend` took to mean that its tables could be discarded. Its other tables had no span, which the planner demands.

**Fix.** A relation is upgraded if it has a recorded origin, which is its own field and not a shared table's. The upgrade reads all old descriptions before it
writes any, and a relation with rows gives up its empty tables, so no two are known by the same one. Folders that 0.2.0 upgraded in part take the same path, and
lose the indexes and refresh baselines that were made of such a relation. Appends, removals and compaction now count the rows of the tables, and `loadedRows` is only reported.

**Cost.** Rows that 0.2.0 has deleted must be loaded again. A relation that it skipped has lost its chosen key, which changes only speed.

**Tests.** `test_origins.py`, and `test_histories.py` from both `origins` archives. On 7143d708, the history from `origins-2` fails at its first comparison of the second relation.
