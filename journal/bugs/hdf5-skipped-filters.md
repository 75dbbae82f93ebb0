# HDF5 chunks that skipped a filter, or were never written, gave garbage

**How it showed.** A chunk stored without its shuffle filter was unshuffled all the same. In a file with a user block, an
unwritten chunk was read from address -1, and unwritten strings were empty symbols.

**Cause.** jHDF ignores a chunk's filter mask, and the layout's flag for unfiltered edges. Strings went through its slices, which
fill gaps.

**Fix.** `Hdf5Chunks` unpacks chunks itself, filter by filter, and never beyond the chunk's size. Strings take the same path as
numbers. LZF now works after another filter.

**Test.** `Hdf5Test.undoesOnlyTheFiltersThatAChunkWentThrough`, `aGapAmongTheChunksIsAnError` and
`aChunkIsNotUnpackedBeyondItsSize`.
