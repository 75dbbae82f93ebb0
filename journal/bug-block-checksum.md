# A block's checksum could miss a few flipped bits

**How it showed.** By reading. The checksum of 128 bytes multiplied words in pairs, so it was only very likely to catch a flipped bit. A word with one particular value hid all damage to its neighbour.

**Cause.** It was [chosen for speed](checksums.md#verifying-every-read) over a CRC.

**Fix.** Table files of format 5 use CRC-32C, which catches any five flipped bits in a block. It reads the bytes in another order than the whole file's CRC does, so the two checks stay independent. Files of format 4 are still read, with their old checksum. Checking a block that is in the processor's cache takes 29 ns where it took 15 to 21, on a busy machine; every read of a table pays that.

**Test.** `TableFileTest.noValueHidesDamageToItsNeighbour`.
