# A valid HDF5 compound of many members was refused

**How it showed.** A dataset with 150 members, named like `SO_1600_99_mass`, failed with "its type is damaged, or has too many members".

**Cause.** [The bound on lengths](lengths-are-trusted.md) added up the members that each byte would claim if a compound began there. The digit 6 is such a byte.

**Fix.** `BoundedType` walks the type, and checks that the members of each compound are there. Types may nest 32 deep.

**Test.** `Hdf5Test.aCompoundMayHaveManyMembersOfAnyName`. `DamagedFilesTest` damages one of its samples.
