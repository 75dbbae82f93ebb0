# Sick nodes, a lost rack and a move in 0.2

**Overtaken in part.** Slow processors now [keep their work for longer](../decisions/remedies-that-cost-less.md).

[The table of sick nodes](../decisions/sick-nodes.md#figures) had not been run since the detector of slow links changed in `8652e486` and `684b5c23`. Someone who wrote none of the engine ran it again, on four times the rows.
**Every answer was exact, and 27 of the 30 runs met their limits. All three runs with pauses of 9 ms missed, and that node was never called sick.**

```sh
bin/benchmark --scenarios sick --nodes 8 --threads 1 --hosts-per-rack 2 --rows 16M --memory 1400M --seed 9822
```

The commit was `684b5c23`. The eight nodes shared seven cores, while other work kept the machine's load between 25 and 96 on 32.
A sick node may cost 1.4 times the fault-free time plus 10 s, a rack 1.5 times plus 10 s, and a move 60 s more. A move stops every node, so its three columns are only repeats.

| seconds (without the fault, limit) | a worker | the leader | a coordinator |
| --- | --- | --- | --- |
| `pauses-of-9-ms` | **96.2** (25.5, 45.8) | **95.3** (39.4, 65.1) | **83.8** (28.0, 49.2) |
| `pauses-of-90-ms` | 21.0 (17.5, 34.5) | 20.0 (17.2, 34.0) | 24.8 (18.8, 36.3) |
| `pauses-of-900-ms` | 21.5 (16.5, 33.1) | 28.8 (18.9, 36.4) | 22.9 (18.5, 35.8) |
| `pauses-of-4500-ms` | 20.6 (15.7, 31.9) | 29.0 (23.7, 43.2) | 20.7 (15.6, 31.8) |
| `hung-syncs` | 22.6 (17.8, 34.9) | 22.9 (16.9, 33.7) | 22.2 (14.8, 30.7) |
| `hung-reads` | 16.0 (17.0, 33.8) | 18.2 (18.4, 35.8) | 15.7 (14.7, 30.5) |
| `slow-disk` | 17.2 (15.8, 32.2) | 18.2 (15.2, 31.3) | 14.9 (12.4, 27.4) |
| `slow-link` | 22.0 (16.8, 33.5) | 20.5 (17.5, 34.5) | 20.0 (14.5, 30.3) |
| `rack` | 19.4 (16.9, 35.4) | 15.8 (12.8, 29.2) | 17.3 (14.4, 31.7) |
| `move` | 57.8 (27.2, 87.2) | 42.4 (22.0, 82.0) | 55.6 (21.4, 81.4) |

- No fault-free run had a recovery.
- Pauses of 90 and 900 ms and slow disks were named 4 to 6 s after they began. A node with pauses of 4.5 s was evicted three or four times, and named after 10 to 15 s.
- The slow link was named after 6 and 7 s in two runs. The worker's was never named, but cost only 5 s.
- Hung syncs were named only 15 to 16 s after the fault began, when a call had waited for 5 s. So the node probably synced nothing until the query was about to end.
- The coordinator with hung reads was evicted as silent, and the query's record does not call it sick.
- A move's time includes 18.3, 8.9 and 10.1 s for the nodes to start. So short a query would meet that limit even if it began again.

## Pauses of 9 ms

The earlier table met this limit with 4 million rows on three cores. There the peers were themselves starved, and the query was short beside the 10 s that are allowed. Its one run on 6 million rows had missed, which was a warning.
The fault-free runs of this row are slow, probably because each follows a start of the nodes. Against the usual 17 s, the query took five to six times as long.

The first guess was that stopping and continuing every thread costs so much processor time that the node seems to get its fair share, and so reports no strain.
A change that raised that share from 40% of the workers' cores to 40% of all cores did not help. The query took 77.9 s against 20.9, 103.1 against 16.5 and 72.2 against 15.3, again with no verdict.

The second guess comes from reading, and was not measured. The speed test takes the geometric mean of its own thread's share and the process's, so the same cost may lift a share of a tenth to about a quarter.
That is within four times the rate of busy peers, and one pass clears a node. No change for this was run in this scenario. The miss is open, and has no test that is expected to fail.
