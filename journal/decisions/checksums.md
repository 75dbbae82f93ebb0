# Checksums

**Overtaken in part.** [The format of runs](runs.md) checks lines of 64 bytes, in place of these blocks.

**Outcome.** A query verifies every read of a table, in blocks of 128 bytes, and remembers nothing. The first design, with blocks of
4 KiB, could still give a wrong answer; [the second](#verifying-every-read) replaced it.

## The problem

A part was checked when it was first mapped, and trusted until its time or size changed. With bits flipped and the time put
back, a query gave 76,602 rows in place of 76,498 and was reported complete (not our figures: the report of the defect).

## Options

Only the last was built. The others were ruled out by arithmetic.

| | why not |
| --- | --- |
| Check whole parts at the start of each stage | a lookup of milliseconds would read gigabytes |
| Copy verified blocks into a buffer pool | the only complete answer, but the pool would take the memory that the stores need, and every probe a page-table look-up |
| Verify a block at every probe | several hundred nanoseconds for 4 KiB, against about 140 for the probe |
| **Verify at first use, and again before committing** | chosen at first |

A scan verifies each stretch just after reading it, and remembers nothing. A probe keeps one bit for each block, and those
blocks are checked again before the stage seals or takes a snapshot. Without that second check, 5 of 8 seeds of
`ROT_UNDER_A_RECURSION` fail, with wrong answers. Checking scanned blocks twice would read the input from disk twice.

Block checksums are mixed with a checksum of the whole body, which the footer ties to the part's name. Otherwise an old or
misplaced file, valid in itself, would pass. The checksums of whole columns, which spared unread ones, are gone.

A worker that meets a bad block drops its partitions, and the backups take over. Carrying on in place would have needed every
operator to survive an exception half way through a step; a crash was already tested. A file is replaced whole.

## Cost

Three nodes of two threads, 32 million rows, on a machine that was busy with other work (load 30 to 65 on 32 cores).
Processor seconds without the compiler's threads, three runs each, and the share of samples that a profile put in checksums:

| | before | after | profile |
| --- | --- | --- | --- |
| lineage, first run | 22.7, 26.0, 27.9 | 24.1, 26.1, 23.6 | 3.1% |
| lineage, again | 4.1, 5.5, 4.1 | 5.2, 4.7, 4.7 | 3.1% |
| shortest paths, first run | 8.5, 7.4, 9.5 | 8.7, 9.2, 9.8 | 2.4% |
| shortest paths, again | 3.2, 3.1, 2.5 | 3.6, 3.5, 2.9 | 4.0% |

We had guessed that testing a bit would cost nothing. The repeated runs lost 12 to 17%, far more than the profile showed,
because the test sat in the loops whose cache misses should overlap. A probe that fetches four rows from a table of 8 million
took 119 to 160 ns before, and 223 to 260 after. With the tests in loops of their own it takes 168 to 185. The table above was
not measured again after that change, nor at 150 million rows a machine, where the second check may have to read from disk.

## Verifying every read

**The hole.** A block could change after a stage had probed it. If that node then died before its second check, the false facts had
already reached the survivors, and the evidence was gone. We had known that, and had kept the simulator's random rot away from files in use.
The drill `ROT_AND_THEN_A_CRASH` made it plain: 4 of 12 seeds gave a wrong answer, reported complete.

| | why not |
| --- | --- |
| Start the stage again whenever a node dies unchecked | breaks promise 4 |
| Trust a block until the process reads from disk again | any trickle of reads would have every probe verify 4 KiB |
| Lock verified pages in memory | needs a limit that only root can raise |
| Probe a private, verified copy of the file | an index would have to fit `--memory` beside the state, and each query would hold its own |
| **Blocks so small that every read can verify one** | chosen |

The last also deleted the bits, the second check, the watch on each file's time of change, and the restart of a tainted stage. Random
rot now strikes any file. Files grew by 3%. A probe that finds a key and fetches two columns of two rows, one thread, best of six on a shared machine:

| nanoseconds | 20,000 keys | 8 million keys | a scanned row |
| --- | --- | --- | --- |
| 4 KiB, trusted after the first read | 38 to 49 | 123 to 185 | 1.3 to 2.5 |
| 128 bytes, copied and checked with the JDK's CRC32C | 139 | 278 | 2.7 to 3.3 |
| **128 bytes, with multiplications, and probes by the vector** | 113 to 124 | 234 to 329 | 2.9 to 3.3 |

We expected the multiplications to halve the cost, and they barely changed it. A CRC is certain to catch a few flipped bits and
this is only very likely to, so a test tries every pair of bits. It found at once that one word was multiplied by zero in a file whose own CRC was zero.

### Small files are copied after all

Verifying took 15 to 25% of the processor time of programs that mostly probe. So a partition now copies a file into memory once its probes have
cost as much as that would, if the file is under 1/128 of the node's memory and two thirds of that are free (`ProbedTables`). The copy is verified once.
First runs on one node of 16 threads, the two builds in turn on a quiet machine; each figure is the second run of a fresh process:

| seconds | verifying every read | with copies |
| --- | --- | --- |
| `height`, 20 million edges | 2.01, 1.98, 1.96 | 1.72, 1.75, 1.62 |
| transitive closure | 0.24, 0.27, 0.23 | 0.18, 0.20, 0.23 |
| points-to | 0.40, 0.42, 0.45 | 0.37, 0.36, 0.40 |
| `descendants` (best of three) | 4.74, 5.12, 5.46 | 5.01, 5.03, 5.22 |
| `shortest-routes` (best of three) | 1.26, 1.44, 1.39 | 1.24, 1.46, 1.48 |

It only just earns its place. The main job's indexes are too large to be copied, and the simulator never has ample memory, so only tests on real processes use it.

## What is still open

- Spilled memory has no checksums. Stores change it in place and the kernel writes it back when it likes, so there is no moment at which to
  compute one. It would take a pager that never lets a store touch a block on disk, and a partition would then have to fit in memory. We treat it as swap. (That was wrong: [spills are now verified](../bugs/damaged-spills.md).)
- Two damaged copies now [mend each other](../bugs/both-copies-damaged.md), and a block's checksum [is a CRC after all](../bugs/block-checksum.md). A lone copy [has parity](../bugs/unread-rot.md).
