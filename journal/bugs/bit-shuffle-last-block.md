# Bit shuffle with LZ4 gave wrong values

**How it showed.** By reading jHDF, and then by test. A chunk of 3,003 integers from 0 to 6 loaded as 23 different values, with exit
code 0. It took a chunk that is longer than one block, usually 8 KiB, and not a whole number of blocks.

**Cause.** jHDF copied the shorter last block as it was stored, still compressed and shuffled.

**Fix.** `BitShuffle` undoes the filter. Such datasets must be loaded again.

**Test.** `Hdf5Test.theShortLastBlockOfAChunkIsUnpackedToo`, on a file that HDF5's own plugins wrote.
