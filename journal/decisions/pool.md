# The pool

## The problem

Each kind of holder took a fixed fraction of a node's memory: slices a third, sort buffers a quarter, and each sort of a seal an eighth. Only the buffers divided theirs among queries, so eight counting queries could ask for eight thirds.
No fraction knew of analysts, or of what was in use. The heap had three kinds of counter of its own, and nine classes each kept a map of analysts' holdings.

## What was built

`Reservation` is a tree of counters: node, analyst, stage, worker and holder. A holder may grow while bytes are free, and otherwise up to an even share of a guaranteed part. `Ledger` is the leader's count by analyst.

| gone | into |
| --- | --- |
| `MemoryAccount`, `SortMemory`, the fractions of `SliceLimits` and `ExternalSort`, `Pager.isAmple` | `MemoryPool` |
| `HeapBudget.Lease`, its list of accounts, `ArrivalSpace`, the counters of `RequestHeap`, `ListingRoom` | reservations of the heap |
| `ConnectionShares` and the other maps by analyst | `Ledger` |
| `DiskShares`, `StageQuota` | `DatasetBudget`, `QueryLimitPolicy` |

| option | verdict |
| --- | --- |
| Call a holder back when it must flush | Not built. Holders belong to one thread, and already look between steps. |
| Even shares only | A lookup would halve a large build's buffers. |
| Max-min shares by what each holds | Not built. It needs a sort for each question, where "free, or else an even share" walks one path of the tree. |
| A slice as one holder among the sort buffers | Landed first. But a slice cannot flush half way, and its partial counts fill those very buffers. So it may take its worker's whole share, and they flush. |

## What was not merged

The design expected 25 classes to go, and much code with them. Eight classes went, and the amount of code is about the same. What they had in common was only the counting.

- `SpaceAdmission`, `SpaceManager`, `SnapshotSpace`, `SubmissionBudget` and the rest of `HeapBudget` and `RequestHeap` are policies. Each rule has its own message, and most mend a recorded bug. One class could hold them all, but would not be shorter.
- `MemoryLoans` stays in the allocator, which alone knows whether the next block would spill. The pool would have to recall caches much earlier.
- `WorkingSet` and `MemoryAdmission` serve paging, which recursions still need.

## What `--memory` did not count

A node of 512 MiB had reached 521, and a margin of 32 MiB was added without a cause. Native memory tracking and `smaps` showed this beside the heap, buffers and engine, on a node with three queries:

| MiB | |
| --- | --- |
| 64 | **a private copy of the cache of classes,** which the JVM relocates at its start |
| 42 | compiled code |
| 20 | class metadata |
| up to 25 | the compiler's arenas |
| 9 | thread stacks |
| about 8 | the collector's tables, which grow with the heap |

That is 168, and the C library's own arenas come on top, where the plan had 160. With `-XX:ArchiveRelocationMode=0` only the 32 MiB of the cache that are written become private. The three nodes' peaks fell from 419, 409 and 407 MiB to 402, 378 and 376, with an engine that was 28 MiB larger.
The price is that the cache lies at a fixed address. The collector's tables are now counted too.

**We then removed the margin, which was wrong.** A node in the fault run reached 513 MiB, since the engine had taken nearly all that was saved. The margin is back, and the first five minutes of a fault run then peaked at 476. The table above is of a node without faults. [What faults add](../bugs/compiled-code-outgrows-the-node.md) was traced later.

## Eight heavy queries

Two of lineage, three of components and three of shortest paths, on five data sets with nothing cached. Every answer was the same alone and together.

These are 245 million rows in all, on 8 nodes of 2 threads and 1G that shared 24 quiet cores, at `ab1216c5`. Each run restarted the nodes, and went down the table.

| seconds | run 1 | 2 | 3 |
| --- | --- | --- | --- |
| together, while the code is still being compiled | 24.5 | 25.8 | 27.7 |
| the sum alone | 20.0 | 19.2 | 20.8 |
| together | 17.2 | 17.5 | cut off by the script's limit for the whole run |

So together they take 0.9 times the sum, where 1.2 is allowed: they fill each other's waits. They use a quarter more processor, and lineage sends up to twice as much, probably since its slices are smaller.
On four busy cores, which also ran the eight clients, the ratio was 1.17 with nodes of 1G, and 1.25 and 0.93 with 600M.
