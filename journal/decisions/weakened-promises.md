# The promises that 0.2.0 weakened

An independent review of `7143d708` listed the clauses that had left [the list of promises](../../verification/promise-list.md) since `d8849938`.

| promise | the clause | what became of it |
| --- | --- | --- |
| P11 | A block that succeeds is synced on two hosts. | Restored. A task on the nodes is left out by design: it can be run again until the commit. |
| P12 | Losing a node does not restart a load. | A long load takes checkpoints from its start again. |
| P18 | An answer never goes in its first minute. | Every answer is now kept for its week. |
| P27 | A request acts once, however often it is repeated. | Restored, with [one bound](../bugs/request-repeated-after-its-receipt.md). |
| P35 | An exception, a crash or a pause never fails a query. | Restored for crashes and pauses. By design, a defect that recurs in planning fails its query, since it used to end one leader after another. |
| P37 | Simultaneous requests share a snapshot, and a complete query's snapshot is its answer. | Restored. `SnapshottingTest` and `test_queries.py` had never stopped checking both. |
| P43 | Small queries end within three minutes of the faults. | Restored. It is the simulator's deadline. |
| P54 | A new node has its share in about a minute, and a returned one a partition within 100 s. | Restored; see [its bug](../bugs/partitions-return-late.md). |
| P56, P61 | Eviction at once on a refusal, flapping nodes, and a leader's slow disk. | Restored. `FailureDetectorTest` and `LeaderDiskLagTest` check the first and the last. |
| P65, P71 | `/metrics` takes 12 s at most, and a load on full disks fails in about 10 s. | Restored. A scrape [now has a deadline](../bugs/scrape-without-a-bound.md), and took 0.7 s in all 12 tries with two of three nodes paused or killed. Three loads on `--disk 32M` failed 4.2 to 4.7 s after the disks were nine tenths full, and `PublishTest` holds the ten seconds. |
| P5 | What was sealed stays sealed. | Gone by design: a quick table is rebuilt and not copied, within the same minute. |
| P7 | Snapshots of components show rows early. | Gone by design, with the algorithm that finds cells first. |
| P10 | `loaded_rows` adds up the loads. | Gone by design: a stored relation is a set. |
| P90 | `0.0` is not `-0.0`. | [Gone by design](negative-zero.md). |
| all | No exclusions. | The list excludes what no design can prevent, such as [a restart while one of three coordinators is away](../bugs/restart-needs-every-coordinator.md). |
