# When a stage begins to checkpoint

**Overtaken in part.** [Loads](loads-as-tasks.md) and [large stages without recursion](stages-as-tasks.md) now run as tasks, which take no checkpoints.

## The problem
A stage that could be recomputed began checkpoints at the age of 20 s, and a deep recursion at 22 to 45. On [eight machines](../runs/eight-machines-with-runs.md) nearly every large stage passes that.
Lineage's counts took 26 s, so they paid for checkpoints that protected six seconds. A load wrote its runs on two hosts, and merged them on both.

Twenty seconds assumes that one backup does all of a lost node's work again. On eight hosts of two workers, a worker has seven partitions and would take over one.

## The options
| option | verdict |
| --- | --- |
| A load never checkpoints | [Built later, and undone](undisturbed-loads.md). Promise 4 speaks only of queries, but a crash would cost in proportion to the load, and counts and index builds would gain nothing. |
| A backup keeps its runs as its copy, and merges only on taking over | Not built. A copy would no longer be a file with the part's checksum, on which repair, scrubbing and mending rely. It saves less than having no runs at all. |
| **Estimate what the loss would cost** | Chosen (`7f03a1dd`). |

[An earlier estimate](../bugs/checkpoint-forecast.md) was withdrawn, since it was untrue of a lost host and of one large group, and its clock began again in each epoch. So this one:

- takes the worst *host* from the real placement, and counts the partitions that one *worker* would gain (`Takeovers`);
- shares out only the time for which the average worker was busy. The rest may have gone on one group, and counts in full;
- keeps the stage's clock across epochs. A new leader [at first](cost-of-a-loss.md) did not know the age, and began checkpoints at once.

To that it adds the survivors' repeated work, and the time that uncopied tables took to make, which the old rule left out. Checkpoints begin five seconds before the sum would reach 50 s.
A single pass that is nearer to its end than five seconds may use that margin, but never passes the 50.

A stage that only copies rows waits for the network, so its workers look idle although they are evenly loaded. We tried measuring its skew by rows instead (`94ebfa60`), which let it go longer without checkpoints. **That was taken back:** with it, `RUN_OF_CRASHES_WITH_SPILLED_STATE` lost 228 and 258 s on two seeds of four, and without it all four pass. We found that by bisection, and did not trace the mechanism.

| age at the first checkpoint, by the formula | before | 2 hosts | 8 hosts |
| --- | --- | --- | --- |
| a pass that is all rules, with one large group | 20 s | 20 s | 21 s |
| counts: workers 85% busy, and 85% of that in rules | 20 s | 22 s | 40 s |
| a deep recursion: 60% busy, 50% in rules | 30 s | 28 s | 46 s |
| a load: 50% busy, 60% in rules, rows 80% even | 20 s | 26 s | 76 s |

## Checks
`CheckpointPolicyTest` and `PlacementTest`. The drills that lose a host in each kind of stage, and those that crash one large group or a long build, pass unchanged.

## What is left
- The estimate has been compared with only one loss on eight machines. A worker was lost 40 s into the flood of components, and the query took 136 s for 94.
- A recursion cannot know that it is nearly done, so its first checkpoint may still come just before its end.
- `CopyPolicy` still takes a table's whole time for the cost of rebuilding a part of it.
