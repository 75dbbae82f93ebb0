# A block's checksum could miss a few flipped bits

**How it showed.** By reading. The checksum of 128 bytes multiplied words in pairs, so it was only very likely to catch a flipped bit. A word with one particular value hid all damage to its neighbour.

**Cause.** It was [chosen for speed](../decisions/checksums.md#verifying-every-read) over a CRC.

**Fix.** Table files of format 5 use CRC-32C, which catches any five flipped bits in a block. It reads the bytes in another order than the whole file's CRC does, so the two checks stay independent. Checking a block that is in the processor's cache takes 29 ns where it took 15 to 21, on a busy machine; every read of a table pays that.

A file of format 4 cannot be rewritten, since the catalogue and running queries name it by its checksum. Whoever opens one reads all of it, checks it against that name, and keeps a CRC-32C of each 4 KiB (`PageChecksums`). Each read must then match both that, which catches any three flipped bits, and the old checksum. For such files alone, that costs a pass each time a stage or a page of results opens one, a thousandth of its size on the heap, and the CRC of a whole page for each probe. Shortest paths over 5 million clustered edges of format 4 took 1.6 s in place of 1.0, on a busy machine. Restoring a backup, or saving the relation again, ends that cost.

**Test.** `TableFileTest.noValueHidesDamageToItsNeighbour` and `norDoesItInAFileOfFormat4`.
