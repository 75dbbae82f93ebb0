# Refused loads and backups, and tags, held what they did not need

**Found by** testers of 7143d708, and an independent review of it.

| how it showed | cause | fix |
| --- | --- | --- |
| After a commit was refused for good, a lost disk left the cluster degraded, and drains waited. | The load stayed open for 15 minutes, with blocks that had one copy and that nobody would send again. | Any refusal of the commit's checks ends the load. Repeats get the same answer. |
| After 4,096 refused backups of one analyst, nobody could back up. | A backup pinned its tables before its folder was checked, and all pins came from one pool. | A final refusal frees the pin, unless another copy of the request has claimed the folder. Analysts share 2,048 unfinished backups by `FairShare`, and pages keep the other pins. |
| Five tags of 12 relations used up their owner's share of the catalogue. | `DatasetBudget` charged a table or a recipe once for each tag that named it. | It charges each once. |

**Cost.** A load whose commit was refused cannot be committed once the obstacle is gone. Neither client did that.

**Tests.** `HeldResourcesTest` and `test_kept_tables.py`.
