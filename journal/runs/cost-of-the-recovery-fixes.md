# What the fixes since `7143d708` cost the three main queries

First runs without a fault are slower: components by 22 to 31%, and lineage and shortest paths by 11 to 14%. Only the smaller run of components lies wholly outside the old range, so the other figures are uncertain.
The bytes are certain: components send 25 for each row where they sent 11. Loads vary too much to show a difference.

`7143d708` and `ed5a7428` ran three times each, in turns, on one virtual machine of 32 cores with nothing else on it. The three queries ran side by side, each with a new cluster on four cores of its own, and shared one disk:

`bin/benchmark --workloads NAME --rows ROWS --seed 8113 --nodes 3 --threads 1 --memory 6G --loss none --runs first --repeats 1`

The times are seconds: the median, and the range. Every answer was exact.

| query | million rows | `7143d708` | `ed5a7428` | bytes sent for each row |
| --- | --- | --- | --- | --- |
| lineage | 200 | 13.3 (13.1 to 15.8) | 14.8 (13.9 to 15.5) | 1.0, now 1.1 |
| | 360 | 22.0 (15.4 to 22.9) | 24.6 (20.4 to 29.4) | 1.2, now 1.5 |
| components | 100 | 17.3 (17.1 to 20.2) | 22.6 (21.4 to 23.6) | 10.7, now 25.4 |
| | 200 | 37.4 (33.0 to 42.7) | 45.7 (38.7 to 49.6) | 10.9, now 25.4 |
| shortest paths | 130 | 9.3 (9.2 to 11.1) | 10.4 (9.8 to 10.9) | 2.6, now 4.1 |
| | 300 | 19.5 (19.0 to 21.4) | 22.3 (21.1 to 26.7) | 3.5, now 5.6 |

This compares all the changes between those commits, and not only those to recovery. Which of them sends the further bytes was not measured.
Single stages were not timed, and only that of components probably lasted over 20 seconds. No pass was long enough to [begin its checkpoints early](../bugs/first-checkpoint-comes-late.md). Nothing was timed on separate machines.

## The other costs of those fixes

- A long ordering or aggregate writes its rows once more while it seals. In [one pair of runs](../bugs/long-seal-without-a-checkpoint.md), an ordering took 35% longer for that.
- In simulation, a long load sent up to 41% more and wrote up to 30% more, for the checkpoints that loads then took.
- In simulation, a query sends 3 to 64% more and writes 10 to 42% more, for earlier checkpoints and its answer's third copy. A long recursion adds 10 to 22% to that, since it sends its checkpoints twice.
- In an old stage, the seal of components begins up to ten seconds later. A young stage waits up to 12 seconds for two holders that restart.
- An append reads particles' ids to recognise its run, and a refresh sorts its ordered outputs whole. A rule with an aggregate inside an `if` may take twice as long.
