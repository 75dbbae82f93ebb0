# A resizable HDF5 dataset was read as other values

**How it showed.** In the file format of HDF5 1.10, a chunked dataset whose second dimension may grow gave wrong values and no
error. Valid datasets with paged indexes were called damaged.

**Cause.** jHDF numbers chunks by the present shape, where HDF5 uses the largest. Its reader of extensible arrays also loses count
at a gap, and has no pages.

**Fix.** `ChunkArray` looks a chunk up in a fixed or extensible array itself, and verifies each block's checksum. It reads the
index again for every chunk, which slows files of very many tiny chunks.

**Test.** `Hdf5Test.findsTheChunksOfADatasetThatCanGrow`, and `test_an_index_of_many_chunks_is_read` in the Python tests.
