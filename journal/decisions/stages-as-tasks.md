# Stages as tasks

**Decision.** A stage without recursion that scans at least 2^27 rows runs as [a load does](loads-as-tasks.md), on the same dealer, sources and makers. It uses no credit, waves, relays, checkpoints, epochs or rewinds.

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

## What remains
- The exchange keeps its checkpoints of passes and `CompleteSlice`. Small stages, rebuilds and stages whose tasks are too long still need them.
- A stage that seals beside an index, streams its rows, or merges by a symbol or by a column of its key stays on the exchange.
- A snapshot shows nothing of such a stage until it ends.
