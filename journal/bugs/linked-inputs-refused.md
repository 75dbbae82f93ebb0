# Links to inputs, and moved virtual datasets, were refused

**How it showed.** Found by an independent review of 7143d708. pyarrow and h5py read the same files.

**Cause.** A folder was expanded only if it was no link. A virtual dataset's sources were looked for in one place.

**Fix.** Links are followed, and a node still checks each file. Sources are looked for where HDF5 looks. Unlike HDF5, two sources of one name are never both taken for the file that
is there.

The first fix let a node take a source outside `--allow` for one that had been moved, so it could have read a namesake instead. A node may not tell whether such a file exists, so it still refuses
those sources. The command reads them.

**Test.** `LoadTaskPlannerTest.aFileThatMayNotBeReadIsNotTakenToBeAbsent`, `ParquetTypesTest.linksToFoldersAreFollowed`, and the two tests of sources in `Hdf5ViewsTest`.
