# A flipped bit in an HDF5 heap went unnoticed

Found by the tester of the clients.

**How it showed.** One wrong bit in the name `ParticleIDs` made a chunk count as empty, and half of the rows were loaded with no error. Another turned `Header/Time` from 0.3 into 0.15. HDF5 refuses both files.

**Cause.** A newer file keeps a group's links or attributes in a fractal heap if there are more than eight. `DenseStorage` verified the heap's header, but only the signatures of its blocks.

**Fix.** Each block's checksum is verified when the block is first used, which reads the heap once more. Files in HDF5's oldest format have no checksums of their metadata at all.

**Test.** `Hdf5Test.aFlippedBitInAHeapIsNoticed`.
