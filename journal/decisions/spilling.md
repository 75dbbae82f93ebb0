# Memory, and what happens past the budget

**Overtaken in part.** Many stores now [flush runs](spilling-as-runs.md), and the budget is [a tree of reservations](pool.md).

**Problem.** `--memory` must bound a node, derived state may be larger than that, and the engine's tables are probed at
random and rebuilt as they double. On our virtual machines a page fault is the dearest part of allocating.

## Spilling is a kind of memory

Past the budget, `BudgetedMemory` hands out a mapping of an unlinked file, and the kernel decides which pages stay. The stores
have no second code path, and a crash leaves nothing to clean up. A block is written full of zeros first, so a full disk is
an exception; a hole would meet it as a signal in the middle of some store.

At first each block had a file of its own. A runaway query showed 14,000 of them for 4 GiB, so the limit on mappings would
have refused a node at about 10 GiB. Now one sparse file stands behind the whole region of addresses, and neighbouring blocks
share a mapping.

## That alone fails under real pressure

It had only ever run on machines with memory to spare. We gave four one-core machines 768 MiB each, by letting another process
hold the rest, with no swap, and ran nodes of `--memory 512M` on 520 million edges (8.2 GiB a copy).

The index was not finished when the query's limit of 300 s came. We had expected reads to be the trouble, and it was
**writes**: one node wrote 1.1 TB in four minutes while sealing 3 GB, with its processor two thirds idle. Linux lets about a
sixth of the cache be dirty. Past that it writes pages back as fast as they are touched, and each store into a clean page
dirtied the whole large piece in which the kernel cached it. So a mapped table that is updated at random is ruinous well before
it outgrows the cache. The same run showed that a failed query went on sealing for four more minutes; tasks that have not
begun are now dropped.

| design | why it was, or was not, built |
| --- | --- |
| leave it to the kernel | above. It is still what happens while the cache has room |
| sorted runs, merged on disk | needs no partition to fit, but is a second implementation of every store and lookup. Not built |
| one partition at a time, in the mapped file | cures the reads and not the writes, unless a partition is a tenth of the cache. Not built |
| **one partition at a time, in real memory** | works for any store, since blocks keep their addresses |

## Taking turns

When memory is short, a worker's partitions take turns (`Rotation`). A visit reads one partition's blocks into anonymous
memory and its indexes into the cache, merges the batches that waited on disk, fires for three times as long as the reading
took, and writes the blocks back. A block moves by mapping the file or fresh memory over its addresses, so a checkpoint or
a rewind can still read it where it lies. Work too small to pay for the paging is done in place. Sealing takes turns too.

In that first version waiting batches counted as in transit, so termination and recovery did not change. That broke the fourth
promise, and [has been replaced](#a-crash-while-partitions-take-turns). It built the index in 198 s on the same machines, and ran shortest paths with
up to 98 million facts; [the record of runs](../runs/sharing-runs.md#memory) has later figures.

- With the default 24 partitions instead of 96, one does not fit nodes this small, and everything took twice as long or more.
- We feared that firing each partition on its own would undo best-first order. It joined 1.05 to 1.08 rows an edge.
- Space was first reserved with `fallocate`. Each page of it then cost a major fault, 20,000 a second while sealing, and
  those made a machine with 100 GB free look short of memory. Zeros are written again, and only pages that the kernel
  had dropped count as a sign.
- That mistake measured what turns cost where the cache has room: 58 and 61 s against 38 s, for 24 million facts on a busy
  machine. So they do not begin merely because the budget is spent.
- These machines read 8 MiB around each fault. On the spill file that is mostly other partitions' pages, so it is turned off
  there. Scanning 24 partitions' input side by side read 110 GB for 2 GB, so under pressure they are scanned one by one. With
  that and the zeros, the index took 198 s instead of 346.

## A crash while partitions take turns

**Problem.** With waiting batches in transit, a generation drained only once every partition had had a turn, which took about a
minute. A rewind goes back up to two generations, and a silent loss cost 466 s.

| design | |
| --- | --- |
| extra visits that only merge, when a generation is overdue | a round still pages the whole state, so its length grows with the state. Not built |
| survivors keep their waiting batches, and fire again only towards the lost partitions | repeats a round's joins. Not built |
| **a waiting batch counts as received, and is checkpointed** | every such row crosses the network twice, but nothing depends on a round's length |

A partition now has a `Backlog` for each channel, of batches as they came. Its rows may be merged while a cut is being written,
so a cut saves the backlogs first and only then begins on the stores; `CutTest` restores every prefix of such a stream. The
standing says how many saved rows have since been merged, so a restore drops those. Rows of an exchange wait in the same way,
and replace the store that parked rows had. They stay until the stage ends, since a rewind may want them again, and count towards the quota.

The same four machines, seven copies of shortest paths, and a node stopped for good. Each figure is one run. Only the last row's ran to their end, and they gave Dijkstra's answer, as the first had:

| | stopped at | `lost_seconds` |
| --- | --- | --- |
| batches in transit | 205 s | 466 |
| backlogs checkpointed (`d36fe22`) | 120 s; 205 s | 52; 76 |
| and the chores done in memory (`239097d`; `185c6d2`) | 207 s; 402 s | 39; 50 |

**We guessed wrong about the rest.** We took restoring to be the cost, and had planned to do it lazily. A wall-clock profile of a
worker that took over twice the usual number of partitions gave restoring 10 s and *rewinding* over 20: it rebuilt every
partition's queue of pending facts inside the spill file, with the writes that were ruinous above. The first checkpoints for new
followers then read their stores a page fault at a time. So a store that has fired nothing since the rewind's point is now left alone, the
others are paged in to be rewound, and first checkpoints go one at a time, read ahead (`Stowage`). Lazy restoring was not built.

Restoring still grows with the lost node's state over the number of nodes that share it, which was only three here.

**Small stages no longer take turns.** In a fault run with three nodes made to act short of memory, a small query's last minute was spent on one or
two workers. Its visits had to queue behind those of large stages, which we suspect but did not show to be why. A stage that needs under a quarter of the room now stays where it is.

## Large blocks

Three allocators were timed with a throwaway driver, one thread, on a shared machine; each figure is the range of the runs.

| | an arena for each block | `mmap` each, with huge pages, freed blocks kept by size | one region of huge pages |
| --- | --- | --- | --- |
| allocate and touch 1 GiB, after other sizes were freed | 451 to 507 ms | 2,253 to 2,440 ms | 133 to 176 ms |
| the same size again | 451 to 507 ms | 126 to 135 ms | 131 to 177 ms |
| allocate, touch and free 1 MiB | 448 us | 30 to 37 us | 31 us |
| 50 million random updates in 1 GiB | 1,013 to 1,064 ms | 630 to 737 ms | 662 to 932 ms |

We wrote the middle one first and expected huge pages to make fresh memory cheap. They made it four times dearer, at 2
seconds a GiB, probably because the hypervisor takes idle huge pages back from the guest. Clearing a resident page costs a
sixteenth of that. Keeping freed blocks by size helps little, since a table that doubles never asks for an old size again.

So all blocks of 64 KiB and more are cut from one region, at the lowest address that fits. Freed neighbours merge, any size
reuses any freed page, and middling blocks get huge pages too. The budget counts resident pages, so fragmentation cannot
exceed it. Pages idle for 20 to 40 seconds go back to the system. A node's first large query still pays for its faults.
