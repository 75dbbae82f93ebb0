# A damaged spill gave a wrong answer

**How it showed.** Twenty bits were flipped in one node's spill file. The query was complete, with the right number of rows and another digest.
A spill file that was cut short, or gave an I/O error, failed the query although the backups could have gone on.

**Cause.** Spilled state was a mapping that the stores read and wrote like memory, and nothing checked it. The checksums of checkpoints, sealed parts and
loaded blocks were computed from those bytes, so the damage outlived the query. An error while paging in counted as exhausted memory, which is fatal.

**Fix.** `Memory` now hands out `MemoryBlock`s, through which every access goes. A block that may be on disk has a checksum for each 256 bytes.
Every read verifies its line, and a write adjusts the checksum by its difference (`LineChecksums`). The checksums are in memory, or else are spilled
under checksums that are, so a write that the disk lost is noticed too, with no fsync. A mismatch or a short read is a `CorruptSpill`, and the node gives up
its partitions as for a damaged table. An I/O error ends the node, as for any other file. A table's checksums are made from verified copies, its bytes are
checked again as they are written to its file, and a copy of a probed table is dropped if it was spilled.

| also considered | why not |
| --- | --- |
| checksums only for blocks that move whole | stores that are updated through the mapping are most of what spills |
| a buffer pool of our own, with no mapping | a miss costs a system call and a page's checksum, even where the page cache holds the file |
| handling page faults in the process | a thread that waits for a fault stops the collector, and so the handler |

Checksums take 1/32 of what is spilled, and each read of spilled state reads 256 bytes. A recursion of 20 million facts on three nodes of 448M, which spill most of it,
took 25 and 29 s in place of 5.0 and 5.7. With no spills, and together with [the secret hash](colliding-keys.md), a second query for components of 15 million edges took 6.6 and 7.2 s
in place of 6.3 to 6.4, and for shortest paths 1.5 and 1.8 s in place of 1.3 to 1.8. The builds ran in turns, on four cores of a busy machine.

**Test.** `MemoryBlockTest`, `BudgetedMemoryTest`, `PublishTest.bytesThatWereDamagedInASpillAreNoCopy`, and the drill `ROT_IN_SPILLS`.
