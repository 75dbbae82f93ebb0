# HDF5 files with addresses of four bytes were refused

**How it showed.** Valid files that were written after `H5Pset_sizes(4, 4)` or `(4, 8)` were called damaged.

**Cause.** jHDF knows an undefined address or an unlimited dimension only if it has eight bytes, and fixes other sizes at eight too.

**Fix.** The parts that depend on these sizes are read by our own classes, which [the bound on lengths](lengths-are-trusted.md)
needed anyway. Files from h5py with four pairs of sizes, three versions of the format and every kind of chunk index were compared
value by value.

**Test.** `Hdf5Test.addressesAndLengthsMayHaveFourBytes`.
