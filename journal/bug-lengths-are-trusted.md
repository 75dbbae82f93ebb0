# Lengths inside a Parquet page, or in HDF5's metadata, are trusted

**How it showed.** Four bytes of a Parquet file of 1 KB were overwritten, at each place in turn. Five places of about 1,170 gave
"the heap is too small". A smaller length would be allocated, outside the task's reservation, and could leave another thread of the node
without heap. That has not been seen to end a node.

**Cause.** The libraries allocate what the file says: for the miniblocks and prefixes of the delta encodings, for a plain string
whose end overflows an `int`, and for HDF5's heaps and headers. Only the sizes of pages and chunks are checked and reserved.

**Fix.** None was tried. It needs decoders of our own, or a reader in a separate process.

**Test.** `PrefixedStringsTest.aDamagedLengthIsNotAllocated`, which is expected to fail.
