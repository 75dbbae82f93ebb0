# Three copies of what cannot be computed again

**Overtaken in part.** The third copy now [comes before the acknowledgement](../bugs/unread-rot.md), and [a slow holder gets a stand-in](stand-ins.md).

## The problem
Every table had two copies, with its partition's owner and backup. Three things showed that this was too few for input.

- 16 KiB of noise in one copy and the loss of the other's machine [lost a data set](../bugs/unread-rot.md), with four hosts left.
- Placement knew nothing of racks. On 200 machines in ten racks, the loss of any rack destroyed data.
- Each owner's backups were [scattered over all hosts](placement.md). With 32 threads a machine, 48% of all pairs of machines held both copies of something.

## Who keeps the third copy
| way | why not, or why |
| --- | --- |
| a second backup for every partition | Backups get every checkpoint and every derived table, so each query would pay. Not built |
| a placement of its own for data sets | A second set of rules for moving, repairing and deleting. Not built |
| **cold replicas**: further holders of a partition, which keep only marked tables | kept. Queries, checkpoints and handovers do not know of them |

`ReplicationPolicy` is the one place that marks a table. It marks whatever a data set names, so saves, restores, clustered loads and the tables of an older release
need no code of their own. Workers are not told of data sets, so the mark is a small shared entry. A flag in the table's list of parts would have sent that list through the log again.

A cold replica pulls its parts as repair does. A load does not list its blocks until it closes, so a third copy that waited for the list would begin only then, and
read everything from disk again. The node that stores a block therefore announces it, and the third copy follows each block at once. We considered
holding the acknowledgement for a second, in the hope of the third copy. That would tax every load and promise nothing, so it was not built.

Repair used to get whatever readers and uploads left of a node's window of 64 chunks, which can be nothing. It now has 8 chunks of its own.
Cold copies also have their own six downloads, so that newer tables cannot push them back.

## Where the copies go
These figures come from the real `Placement`, on 200 machines in ten racks of 20. A *copyset* is a set of hosts that holds every copy of some partition.

| threads a machine | placement | copysets | racks that destroy data | pairs | triples |
| --- | --- | --- | --- | --- | --- |
| 1 | before | 849 | 10 of 10 | 4.3% | 12.4% |
| 1 | `--copies 2` | 597 | 0 | 3.0% | 8.8% |
| 1 | three copies, backups scattered over all hosts | 789 | 0 | 0 | 0.060% |
| 1 | **three copies, copysets reused** | 310 | 0 | 0 | 0.024% |
| 32 | before | 9,612 | 10 of 10 | 48.3% | 92.5% |
| 32 | `--copies 2` | 1,412 | 0 | 7.1% | 19.9% |
| 32 | three copies, backups scattered over all hosts | 7,088 | 0 | 0 | 0.54% |
| 32 | **three copies, copysets reused** | 996 | 0 | 0 | 0.076% |

Without `--rack`, three copies do not help against a rack: all ten still destroy data.

Above 13 hosts, a backup goes to a host that already shares a copyset with the owner's, until that host has a twelfth of the owner's partitions. The cold replica then completes the copyset.
That is enough scatter: after the loss of a machine the busiest worker has 7 partitions for 6, or 4 for 3, as before. The fullest disk of the 32-thread cluster has 290 partitions, for a mean of 288.

We first meant to fix a family of copysets in advance, by permutations as in the paper. Enforcing it would move most backups of an existing cluster, and three copies for each partition that a new machine takes.
Reuse is only a preference, so it moves nothing, and the count drifts up as members change. An upgraded cluster keeps its scattered backups until it repartitions.

| 32 threads | copysets when new | after a machine is lost | after a rack is lost | grown to 220 | copies moved by growing |
| --- | --- | --- | --- | --- | --- |
| scatter 6 | 993 | 1,062 | 1,768 | 1,490 | 1,967 |
| **scatter 12, slack 10%** | 996 | 1,078 | 2,600 | 1,600 | 1,958 |
| scatter 24 | 1,181 | 1,269 | 3,106 | 2,013 | 2,356 |
| no slack | 996 | 1,162 | 3,120 | 2,763 | 3,779 |
| slack 25% | 996 | 1,078 | 2,586 | 1,572 | 1,887 |

*Slack* is how far above its even share a node may go after a change. A scatter of 6 gains little, and halves the machines that share a lost one's work.
We expected 400 copysets from a scatter of 12, and did not find out exactly why there are 996. The first version took 1.1 s to place 19,200 partitions, on the leader's only thread, and
now takes 0.4 s, as the old one did. Repairing after a loss takes 0.2 s there, where it took 0.08.

## What it costs
Four nodes of one thread shared four cores and one disk, on a machine that was very busy with other work. Each run started a cluster, warmed it up,
generated a graph of 30 million edges, and at once ran `shortest-paths`. The two settings took turns, and all six answers had the same digest.

| | `--copies 2` | `--copies 3` |
| --- | --- | --- |
| load, s | 6.3, 6.4, 5.1 | 6.9, 6.9, 7.1 |
| first run, s | 6.4, 5.8, 5.0 | 5.9, 6.1, 6.2 |
| disk after the load, MB | 1,087 | 1,631 |
| disk after the first run, MB | 1,711 | 2,255 |

So the median load took 10% longer, and the worst pair 37%. The first run's medians differ by 4%, which is less than the runs of one setting do. Data sets take half as much disk again, and
the query added the same 624 MB either way. Each time, the first status after the load was already whole.

A cluster of the previous release, with 233 parts of loaded and saved data, had three copies of each at the second look, 8 s after it had started.

## What went wrong on the way
- **Moves must not pass through two copies.** A node that gives a partition up now stays its cold replica until the new holders are whole, and a spare file of a marked table goes only when every holder confirms it.
- **A third copy can fill a disk that two fitted**, above all after an upgrade, and a disk that refuses writes makes the leader fail queries. So cold copies begin only while a tenth of the disk is free,
  and stop at a twentieth. The leader evicts cached indexes for them, and then warns.
- **`DISKS_TOO_SMALL` failed 2 seeds of 30.** We blamed cold copies that the disk had refused, and wrote the check above. The seeds still failed. The drill leaves free a tenth of what the input takes, which had grown by half,
  so the index was no longer certain not to fit. It now leaves a fifteenth, the same number of bytes as before.
- **After two hosts of five were destroyed, the status never became whole** in 3 seeds of 12. An earlier answer had lost both its copies. Deleting it would be wrong while its holders may return,
  and so would calling the cluster whole. The status now names the query.
- **Two new drills passed with their planted flaws.** With two partitions a node, backups fell in other racks by luck, so that drill now has six. A status that ignores the third copy went unnoticed
  even with 20,000 rows, probably because the copying ends before a restart does. That flaw was dropped; `ColdReplicaTest` and `ReplicationTest` check the report and the status.
- **`RUN_OF_CRASHES_ON_24_NODES` failed one seed with 70 s**, in which three owners of one partition crashed in turn. We suspected that copysets pile backups on the nodes that have just taken over, and tried keeping new backups away from those.
  Over 32 seeds, the most lost to one crash had a median of 24 s and a worst of 53 with that rule, 23 and 53 without it, and 28 and 57 with two scattered copies. So the rule was dropped.
  The seed passed in that comparison, only because other changes had moved its schedule. [That drill's margin](runs-of-crashes.md) is as thin as it was.

## What is still open
Answers and new loads [have since been given their third copy before they are acknowledged](../bugs/unread-rot.md).
With three unequal racks, the smallest holds a copy of everything. None of this was run on more than one machine.

## The cost on a quiet machine

`bin/benchmark --rows 100M --nodes 8 --threads 2 --memory 1500M --tls --loss none --runs first --repeats 1 --seed 4102`, on 32 cores that ran nothing else, in turns, with fresh processes for each run.
The new build, `2aee4f1f`, has every change for safe defaults and not only the third copy. Its load is timed until the last copy exists. Every answer was exact.

| seconds | `d8849938` | `2aee4f1f` | medians |
| --- | --- | --- | --- |
| lineage, load | 3.84, 3.32, 3.37 | 3.78, 3.88, 3.62 | +12% |
| lineage, first run | 12.09, 11.29, 11.94 | 10.92, 11.25, 11.06 | -7% |
| deep components, load | 2.97, 3.45, 3.74 | 4.22, 4.36, 4.42 | +26% |
| deep components, first run | 20.05, 19.23, 18.71 | 20.01, 19.48, 19.45 | +1% |
| deep paths, load | 3.45, 4.77, 4.46 | 5.41, 5.29, 5.61 | +21% |
| deep paths, first run | 6.48, 6.65, 6.52 | 6.73, 6.48, 6.83 | +3% |

So a load takes an eighth to a quarter longer, and a first run is no slower beyond the noise. A load of the deep forest sends 38 bytes a row, and writes 52.
Lineage's rules [changed at the same time](missing-snapshots.md), and their share of its 7% was not measured by itself. No stage here lasts 20 seconds, so checkpoints are not in these figures.
An earlier comparison, of `826d2c6d`, had a host so busy that one build's runs differed by a factor of two. It showed nothing.
