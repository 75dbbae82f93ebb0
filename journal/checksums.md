# Checksums

**Outcome.** A query verifies each 4 KiB block that it reads, which takes about 3% of a first run's processor time. One case is
still open: see the end.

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
| **Verify at first use, and again before committing** | chosen |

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

## What is still open

- If a block changes after a stage has probed it, *and* that node dies before its second check, the damage goes unnoticed.
  A write by another program is seen within a wave or two, by the file's time of change, which cannot be set back; so this
  needs a disk that returns other bytes on a second read, or a crash within that moment. The simulator's random rot therefore
  spares the files that a running stage reads, and only a drill flips those.
- Spilled memory is not checksummed.
- If both copies of a file are damaged, in different blocks, neither is used to mend the other.
