# Checks from outside, on one machine

[docs/promises.md](../docs/promises.md) describes `bin/fault-run`. The *history* runs were made with a second checker, in Python, which is not part of this repository.
Every node was a process of its own. The first four runs had three cores each, which builds and simulations used too, so all times are those of starved processors. No run was repeated.

| run | commit | seed | minutes | faults | queries | what was broken |
| --- | --- | --- | --- | --- | --- | --- |
| history: kills, pauses, partitions, disks | `0b98f421` | 7101 | 12.5 | 32 | 247 | Promise 4. No new answer for 78 s and 63 s. `lost_seconds` of 84, 84 and 61, after a kill of all nodes with one disk emptied |
| `bin/fault-run` | `0b98f421` | 7102 | 21 | 28 | 788 | [Wrong founders answered for 0.2 s](bug-second-cluster.md). Promise 4: three lineage queries lost 65, 65 and 132 s. A refusal that [the checker misjudged](bug-fault-run-margin.md). With the stricter checkers, 22 excuses, all for delays, the worst of 235 s |
| history: power cuts, I/O errors, clocks, slow disks, wrong folders, drained coordinators | `2201181f` | 7103 | 14.8 | 38 | 295 | Wrong founders gave their status to a revoked token. An index was built again after two restarts at once. No new answer for 72 s, under four faults in a row |
| history: components with self-loops, beside dropped views and appends | `e9f66cbf` | 7104 | 16.5 | 19 | 395 | [A data set stayed unreadable](bug-unreadable-after-two-restarts.md) |
| `bin/fault-run`, as `FaultRunTest` runs it, with the stricter checkers and on six cores | `f43ebaf2` | 1 | 8 | 14 | 546 | [An honest query could not be planned](bug-honest-plan-fails.md). 7 excuses: three delays of up to 83 s, and four queries that lost a derived table in an outage |

Scripts tried the promises that no history reaches, on `2201181f` and `e9f66cbf`. With `--expect-nodes 3`, a cluster that loses a node before its first work waits for that node.
A node of release 0.1.0 that is refused by newer ones logs no reason. Eleven heavy queries ran at once, since a stage that is already long when it
proves heavy is not sent back to the queue. [The list](../docs/promise-list.md) has the rest.

## The last check

It ran on `98f92cdb`, with all parts at once on 32 cores, beside the project's tests. Two looks at the load average gave 157 and 83. No run was repeated.
[docs/promises.md](../docs/promises.md#results-on-one-machine) describes each complaint and excuse.

| run | seed | minutes | faults | queries | complaints |
| --- | --- | --- | --- | --- | --- |
| history: every kind of fault | 8200 | 11.0 | 43 | 425 | Two stages of one query had the same title |
| `bin/fault-run`, with 500K rows | 8201 | about 10 | 20 | 530 | None. 7 excuses, all for delays, of 68 to 110 s |
| history: components | 8202 | 10.7 | 65 | 224 | No new answer for 81 s, under six faults in a row. Two stages of one query had the same title |
| history: coordinators, disks and clocks | 8203 | 10.7 | 36 | 412 | None |
| history: clustered loads | 8204 | 10.6 | 67 | 180 | A command gave up while no node was listening |

The faults include three added nodes and five drains. All scripts for single promises passed. So did nine reproductions of mended bugs, among them that of the unreadable restore.

A trial of the scripts came first, on `3d18a2af`: a history of 17 faults and 78 queries (seed 8104), which had no complaint. Two new scripts failed in it, and were corrected, since they asked for more than is promised.
One expected a 400 for a time limit above the ceiling, and got a 403. The other expected the output `../escaped.csv` under its relation's name, and found it as `escaped.csv`, inside OUT.
The script for a stuck step was removed. It stalled the log's writes, but those are made by a thread of their own, so no step ever waited.
