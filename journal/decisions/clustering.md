# Clustering a table as it is loaded

**Overtaken.** [Every load is now its own index](loads-as-indexes.md), and [tasks](loads-as-tasks.md) have replaced the query that clustered it.

## The problem
[First runs](first-runs.md) with a machine lost were to be twice as fast as at `0106c5a`, and were 1.3 times as fast. On 8 virtual machines
of 2 cores with 1.2 billion rows, the index was 51 to 55 s of each: of lineage's 109, of 90 on the deep forest, and of 82 on the power-law graph.

A profile of one machine showed why. Over a load and an index build it sent about 5.5 GB. That took some 60 s of processor, 11 ns a byte, and four fifths of it
was outside our process, in the machines' tunnels. Writing files took 10 s and page faults 7. Our own loops were flat, with none over 2 s. So cheaper TLS
could gain little, and random 64-bit ids do not compress. Only fewer transfers would help, and a row made three: to the second copy of its block,
to its partition, and to the second copy of the index.

## Two ways to drop a transfer
Single runs, on the same kind of machine. All answers agreed.

| seconds | power law: load, first run, with a loss | deep forest: load, first run, with a loss |
| --- | --- | --- |
| as it was | 48, 82, about 100 | 59, 87, 118 |
| the index is committed with one copy, and repair makes the second (`a19cbe2f`, removed by `a7f12267`) | 42, 74, 90 | 56, not run, **172** |
| **the index is the table** (`533c18e6`) | 60, 24, 27 | 87, 38, 43 |

**One copy** shortened the index from 55 s to 37, but the recursion then shared its processors with the copying, and took 36 s for 27. Worse, a loss
before the copy is done loses the whole index. On the forest that cost 103 s, which breaks promise 4. Rebuilding only the lost parts was not built: they
would have to be the same byte for byte, since checkpoints hold positions in them.

**Clustering** drops the first transfer instead. A block stays on the node that made it, unsynced. The load then runs an index build as an ordinary query,
and commits its answer, on two hosts, as the relation (`LoadClustering`). The planner already took a keyed table for an index, so it needed
one more line. We had missed one: it did not count that table as "indexed already", built a second index for lineage, and gained nothing.

A lost block needs no new protocol in storage. A part is named by its checksum, so the client runs the task again, the same part appears, and the stage that was
waiting for it goes on. Starting the load again would have been simpler, but a lost node is promised not to do that. A machine lost in
the middle of clustering made the universe's load take 80 s for about 62. Rows that a client uploads are still staged on two hosts, since it may not be able to read them twice.

## The result
[The record of 0.1.0](../runs/performance-of-0.1.md) has three alternating runs of each. First runs with a loss are 2.6 times as fast as at `0106c5a`. **Most of the step from
1.3 is moved, not saved:** load and first run together are 1.5 times as fast, against 1.3 with a plain load. What is saved is one transfer, half of the disk, and half of the repair after a loss.

At first the user had to ask for it; it is [now the default](loads-as-indexes.md). A rule such as "by the first column" would have suited all four workloads. But it lengthens every load by half or more, and it destroys the order of
the input, which [components](components.md) of ordered data gain much from.

## Losses after a plain load
- **The forest's recursion took 142 s for 34 after a loss.** Its index had been pushed out of the page cache by the memory of the stage before. Reading it back looked like thrashing, so partitions
  took turns for the rest of the stage, in a node with 5 GB to spare. The count now starts again once much memory has been given back. It has since taken 42 to 44 s, in three runs.
- **Components are still slower than they were,** 82 s for 70. `0106c5a` checkpointed their first pass, which is cheap since the pass reduces its rows, and redid a loss in 6 to 8 s. We scan
  again, in 12 to 16 s. Rows that are sent again were not being combined, and now are (`73f37377`); before that, one run took 19 s. Checkpointing passes that reduce would
  gain about 8%, and was not tried.

## What is left
Lineage's counts are now four fifths of its first run. They hold 26 bytes for each row of input, which is more than seven machines' budget, and after a loss they took 51 to 80 s.

## On 200 machines
Lineage over 30 billion rows, with a node stopped for good: 297 s at `265a047c` with clustering, and 536 s at `0106c5a` on the same machines just afterwards. The loads took 324 and 190 s.
The reviewers had timed `0106c5a` at 297 s with no loss (not our figure), so we first feared that nothing had been gained; these hosts lost up to a fifth of their processors to other tenants.
The counts still send a row for each row of input, 800 GB through relays, and spill. The loss cost them 32 s by the system's own estimate.
Second runs took 30 and 29 s against 117, which is 3.9 times where the aim was 4. One galaxy took 6.5 and 6.0 s against an aim of 5, of which 4 s are hops.
The loads took so long that the other three workloads were not run.
