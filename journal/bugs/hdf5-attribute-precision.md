# An HDF5 attribute of unusual precision was misread

Found by the tester of the clients.

**How it showed.** An attribute that held 1.5 as a bfloat16 was loaded as 1.9375.

**Cause.** Attributes went through jHDF's reader, which takes every float of two bytes for IEEE's half. Datasets already went through `Hdf5Number`, which follows the type's own layout.

**Fix.** Attributes use `Hdf5Number` too. It costs nothing.

**Test.** `Hdf5Test.attributesOfUnusualPrecisionAreDecodedAsDatasetsAre`.
