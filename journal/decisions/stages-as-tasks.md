# Stages as tasks

**Overtaken in part.** [A later entry](middling-stages.md) packs the runs, adds up counts as they come, and deals small tasks together.

**Decision.** A stage without recursion that scans at least 2^27 rows runs as [a load does](loads-as-tasks.md), on the same dealer, sources and makers. On eight nodes or fewer it must scan 32 times as many. It uses no credit, waves, relays, checkpoints, epochs or rewinds.

**Why.** On 200 machines, lineage's counts took 180 s and sent 2.25 GB from each, and regrouping a flood's vertices took 334 s. Every sender went at the pace of the slowest receiver, and most rows travelled through a relay and again in a checkpoint.

## The design
- The scan, each exchange and each sealed store is a pass with one task for each partition (`PassGraph`). Any holder of the partition may run it.
- A task that evaluates rules leaves one *run* on its own disk for each later pass, grouped by partition. The operators, the sender's combiner and the counting in slices are the exchange's own.
- The leader logs nothing about runs. Nodes report which they hold, and replies carry a directory of about 6 KB for each pass. A new leader learns it all again from one round of reports.
- A task is wanted while an unfinished pass needs its run, and no node that answers well has it. That one rule covers a first attempt, a lost node, a lagging source and a chain of lost exchanges (`StageBoard`).
- A store's parts are made and logged one by one, as a load's are. Partitions with no rows get no task.

## Options

| question | chosen | other options |
| --- | --- | --- |
| must attempts agree? | No. A run has an *edition*, and a maker that meets another starts that run's range again. Rows that come twice merge, and a partial count names its [slice](counting-in-slices.md). | Equal bytes would forbid cutting slices by free memory and by the clock. Discarding a half-pulled run would need a buffer for each. Neither was built. |
| where runs are listed | In replies. | In the catalogue, each finished task would be a commit that every node hears of. |
| a task that is too long to repeat | The stage begins again on the exchange, whose firings and runs are saved. The first 8 s usually show that. | Rounds that each commit a segment do not bound one long firing, so the exchange would be needed anyway. |
| quotas, hubs among counted keys, endless symbols, full disks | The same, so the exchange's own handling and messages apply. | A second set of rules for each. |

## Figures
**Nothing here was measured on separate machines,** so these figures do not show whether the counts reach their target of 30 s on 200. They are from four cores of a busy machine, with 152.6 million rows of the realistic universe.

| lineage's first stage, warm, on 4 nodes of one thread | seconds | processor seconds | MiB sent | MiB written |
| --- | --- | --- | --- | --- |
| on the exchange, at `4890e88f` | 6.8, 6.3, 6.2 | 26.2, 23.7, 22.7 | 84 | 34 |
| as tasks, before rows were packed to the bit | 8.3, 8.5, 7.7, 8.4 | 31.2, 30.9, 28.8, 31.2 | 279 to 325 | 408 |

**So on a few calm nodes tasks are about 30% slower,** and such clusters keep the exchange. A worker there counts its six partitions together, where each task counts one, and the exchange's short stage neither checkpoints nor waits for a copy.
The answers were equal. The factor of 32 comes from [a run on 8 machines](realistic-lineage.md#memory), where the exchange's slices stopped growing at 500 million rows each. The sizes at which tasks begin to win have not been measured.

Of the tasks' own time, 67% went on counting, half of that in its hash table. Sorting and adding the partial counts took 21%, serving them 5%, and writing the runs 3%.

- On nine processes, a node was killed 14 s into the query, near the end of the counts. The stage ended within 4 s, and the answer was exact.
- With 1,200 partitions on the four nodes, the stage took 75 s. Its two large stores then have about 3 million ranges between them, at no more than 60 µs each. On 200 machines that is about one processor second for each. The cold run before it gave up its tasks, since 300 for each node are too many to repeat.
- On paper, a machine of 200 spends about 50 processor seconds: 25 counting, 8 sending, 8 sorting and 7 compiling. That is 29 s on its two cores, and each of the two passes adds a tail of up to one task, or about 5 s.

### Not built

| idea | gain on paper, at 200 machines | why not |
| --- | --- | --- |
| Count a worker's three partitions together | 12% fewer partial counts, or 4% of the processor time. A machine's six give 22% fewer. | A task would be three times as long, and so would the tail. Nothing would be left for another holder to take from a slow machine. |
| Write one halo's id as its distance from the other's | 3.5 of 14 bytes, or 3% | Too little for another codec. Sorting each piece saves as many bytes again, and costs about what they do. |
| Let makers pull while the last scans run | 3 s | They would take processors from the scans that everyone waits for, and memory. |

## Wrong guesses
- That a node with one worker should take two scans, as it takes two parts to make. One heir then took both tasks of a lost node while another idled, and `TASKS_OF_A_LOST_NODE` cost 15.3 s of its 15.
- That `bin/simulate full-size` could compare the two designs. It gave 85 s against 544 for lineage on 24 nodes, but it charges a task's rules almost nothing, so the figure means nothing. It still runs every stage on the exchange.

## What remains
[A later entry](middling-stages.md) packs the runs, adds up counts before it sorts them, and deals small tasks together.

- The exchange keeps its checkpoints of passes and `CompleteSlice`. Small stages, rebuilds and stages whose tasks are too long still need them.
- A stage that seals beside an index, streams its rows, or merges by a symbol or by a column of its key stays on the exchange.
- A stage is chosen by the rows that it scans. One that scans few and joins many stays on the exchange.
- A stage that gives up its tasks loses what they had done. That is about 8 s if all are long, and can be over 40 s if only one is, or if a late pass is.
- A lost task is counted in a recovery's lost seconds only if it had ended.
- A snapshot shows nothing of such a stage until it ends.
