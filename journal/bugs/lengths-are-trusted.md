# Lengths inside a Parquet page, or in HDF5's metadata, were trusted

**How it showed.** Four bytes of a Parquet file of 1 KB were overwritten, at each place in turn. Five places of about 1,170 gave
"the heap is too small". A smaller length was allocated, outside the task's reservation, and could leave another thread of the node
without heap.

**Cause.** The libraries allocate what the file says: in Parquet for page headers, miniblocks, prefixes and strings, and in HDF5 for
headers, heaps, B-trees, compound types and the blocks of filters. By reading, Snappy's native decoder was also given a buffer that
was sized by the page's header, while it writes as much as its own stream says.

**Fix.** `PageBody` and `PageCompression` decode a page into arrays whose sizes were reserved. HDF5's structures are walked by our
own classes through `BoundedStorage`, which keeps each read inside the file, and one object's metadata within 1/128 of the heap, or
2 MiB. That much is still not reserved. The usual chunk index is searched and no longer read whole. An object with more metadata
needs more `--memory`, and an attribute that holds neither numbers nor strings is refused when it is asked for.

**Test.** `PrefixedStringsTest.aDamagedLengthIsNotAllocated`, `Hdf5Test.compoundsThatClaimVeryManyMembersAreRefused`, and
`DamagedFilesTest`, which now counts the bytes that each mutant allocates. A longer run of 160,000 mutants in a heap of 96 MiB found
nothing.
