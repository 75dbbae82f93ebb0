# Memory, and what happens past the budget

**Problem.** `--memory` must bound a node, derived state may be larger than that, and the engine's tables are probed at
random and rebuilt as they double. On our virtual machines a page fault is the dearest part of allocating.

## Spilling is a kind of memory

Past the budget, `BudgetedMemory` hands out a mapping of an unlinked file, and the kernel decides which pages stay. The engine
has no second code path, and a crash leaves nothing to clean up. The file is written full of zeros first, so a full disk is
an exception that fails one query; with a sparse file it would be a signal in the middle of some store.

At first each block had a file of its own. A runaway query showed 14,000 of them for 4 GiB, since rows lie in pages of 128 KiB
and up, so the limit on mappings would have refused a node at about 10 GiB. Small blocks now share files of 16 MiB.

The alternative, sorted runs merged on disk, would cope far better with a table much larger than the machine's memory,
where ours costs a disk read for each probe. It was not built: it is a second implementation of every store.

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

A spilled GiB took 278 to 2,237 ms to create and touch, and then 1,010 ms for the random updates while it stayed in the page
cache.

Four nodes of `--memory 512m` indexed 48 million edges and ran shortest paths and components, with up to 132 spill files on the
node that was watched; its anonymous memory peaked at 332 MiB. The machine had memory to spare, so those files stayed cached.
How slow a spilled query is when the kernel really evicts them has not been measured.
