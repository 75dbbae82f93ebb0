# An HDF5 compound with an opaque member was called damaged

**How it showed.** Of compounds with sixteen kinds of member, written by h5py, the one with a NumPy `V7` was refused as "cut short, damaged or uses an unknown feature", although only the integer beside it was asked for.

**Cause.** h5py gives an opaque type no tag, and jHDF looks for the tag's end. A tag whose length is a multiple of eight has no end either.

**Fix.** `BoundedType` presents such a type to jHDF as a reference, which has the same layout and cannot be read as a column either. Any other tag is ended with a zero, in a copy.

**Test.** `Hdf5Test.anOpaqueMemberIsNoColumnButTheOthersAre`.
