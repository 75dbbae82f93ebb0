# Loads as tasks

**Overtaken in part.** [Staging](staging-and-last-copies.md), [the dealing of tasks and the copies](loads-on-200-machines.md) have since been tuned.

**Decision.** A load is clustered by a *pass*: one task for each partition, which any of its holders may run, and which pulls its rows from the blocks where they lie. It uses no credit, waves,
epochs, checkpoints or rewinds. The clustering query that it replaces is gone from loads and from drops of snapshots.

**Why.** On 200 machines a load of 30 billion edges took 1,065 s, and the machines computed for 7% of it. Every sender pushed to every owner under one window of credit, so all went at the pace of the slowest, and any
change of members stopped them all. A load has no recursion, and needs none of that.

## The design
- A block stays on the node that made it, as an ordinary run whose rows are grouped by partition. The key is guessed when the load begins.
- A source finds each partition's range by hashing the key column once. Rows that lie elsewhere than they belong, as a hub's do, or all rows if the guess was wrong, are sorted into a second file.
- A maker takes each position of each range once, from any holder. A source that is late leaves its window, and holds up only its own rows.
- A part depends only on the set of rows, so attempts may run side by side. The first that is durable is logged, and no later fault undoes it.
- The leader deals tasks in its replies to the nodes' reports. A node that proves slow is left only what no other holder can make.
- A block whose node is lost, or lags for as long as making it again would take, is asked of the client again.

## Options

| question | chosen | other options |
| --- | --- | --- |
| a block's format | An unordered run, grouped by partition. It can still be stored as it is when the disks have no room to sort. Grouping takes 3.5% of a load's processor time. | A format of its own for shuffles would be a second reader and writer, with no such fallback. Sorted runs would sort every row twice. Neither was built. |
| who has a block | The catalogue lists them (`HeldBlocks`), so a new leader knows at once. | Searching the nodes' inventories cannot tell a lost block from a silent node. |
| a long task | Slices that take equal shares of every range, and one merge that each holder makes by itself. | Ranges of hashes as separate parts need no merge, but every later lookup would probe them all. With no slices, a blackout cost `LongLoadTest`'s load 114 s; with them 70 s; and under 60 once a scan of keys counted as the eighth of a row that it costs. That weight was chosen after the failure. It changes only the simulator's clock: a quarter gives 58 s, and an eighth 14. |
| finding ranges | One scan of the key column, which also proves the order. It takes about 2.5% of the processor time. | A binary search for 1,600 boundaries would touch the same pages, and would trust the order. |

## Figures
[The runs on 64 machines](../runs/loads-on-64-machines.md) have the times. In the simulator, bytes for each row of a load are:

| | network, before | after | disk, before | after |
| --- | --- | --- | --- | --- |
| deep forest | 65.7 | 49.5 | 85.1 | 68.8 |
| realistic graph | 63.0 | 44.6 | 79.4 | 61.3 |
| realistic universe | 22.0 | 20.6 | 27.4 | 24.8 |

On one machine, with four nodes of two threads and 40 to 80 million rows, a load takes 10% to 20% *more* processor time than before. The old stage took no checkpoints when it was short, and a pass groups, surveys and serves.

## Wrong guesses
- That free places would be enough to spare a slow machine. It kept taking tasks, and its owners' copies, and the first run spent 200 of its 369 s on one machine.
- That one maker's word that a source is late can be believed. The slow maker called every source late, and the client made blocks again without end. Now half of the makers, and at least three, must agree.
- That blocks should be spread evenly. The fast machines' surplus was sent to the slowest ones.
- That a task is always short. Partitions follow the cores and not the rows, so a task grows with the load.
- That a task's progress is its share of finished inputs. A few long ones all end together, so sound attempts looked stuck and were run twice. `CostPerRowTest`'s load took 113 simulated seconds, and takes 73 now that rows count.
- That sixteen small tasks could run at once. A task's buffers are on the heap, and they ended a node of 512 MB. Now only tasks of under 256 KB do.
- That the client uses every node. It never again trusted one that had been joining when it first asked, and one run staged on 31 of 64 machines. That fault was older than this design.

## What remains
- A slow machine still takes its own copies. They are [stood in for](stand-ins.md), so the load is acknowledged, but the cluster is degraded until they arrive.
- Sending takes about 40% of the processors on rented machines. A row crosses the network three times: once to its maker, and twice as a copy.
- The merge of a partition's slices is one task, and grows with the partition. Slices are written on every holder, which raises the peak on disk.
- A maker that is short of memory sorts into spillable runs, which are mapped, and not read through budgeted buffers.
- A maker has a link to every source. That has not been tried on 1,000 nodes.
- Small loads are slower than before. So, in one run on busy cores, was a load of 400 tiny relations: 74 s against 42.
- The Python client repeats lost blocks, but not slow ones.
- Index builds, counts, orderings and the later clustering of an unsorted table are stages of queries, which [run as tasks](stages-as-tasks.md) only if they are large.
