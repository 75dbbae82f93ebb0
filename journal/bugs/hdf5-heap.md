# Reading wide HDF5 on a node ended the node

**How it showed.** A valid file of 800 KB, with 100 datasets in chunks of 1 MiB, filled a node's heap. A damaged chunk could ask
for 2 GB.

**Cause.** A task reserved heap for its block, and none for the chunk that each column holds.

**Fix.** A split reserves a chunk for each column, and two for unpacking. What cannot fit is refused. No filter may unpack beyond
the chunk's size. jHDF still trusts the lengths in a file's other metadata.

**Test.** `Hdf5Test.aSplitSaysHowMuchHeapItsChunksTake` and `aChunkIsNotUnpackedBeyondItsSize`.
