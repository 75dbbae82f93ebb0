# An HDF5 dataset of a named type was refused

**How it showed.** A valid dataset of integers was said to hold something other than numbers.

**Cause.** jHDF parses the reference to the type as if it were a type.

**Fix.** `Hdf5Header.elementType` follows the reference.

**Test.** `Hdf5Test.readsADatasetOfANamedType`.
