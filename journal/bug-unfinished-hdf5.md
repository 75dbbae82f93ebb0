# An HDF5 file was loaded while it was half written

**How it showed.** Found by the tester of the clients. An append took a SWIFT snapshot whose writer had filled 60 of its 100 particles, made a
member out of the zeros, and never read the snapshot again.

**Cause.** Only the file's length was checked, and changes were noticed only if they fell within the load.

**Fix.** `UnfinishedFiles` refuses a file whose superblock says that it is open for writing. Before version 3 of the superblock that flag may be stale,
so there it counts only if `/proc/locks` lists a writer's lock. The reader takes no lock, since a simulation that reopens its file would
then fail. SWIFT's reader also refuses two particles whose id and group are both 0, which needs neither flag nor lock.

**A gap,** found by the tester of this fix. A writer with `HDF5_USE_FILE_LOCKING=FALSE` was not seen. `OpenFiles` now looks for it among the processes'
descriptors, once for each version of a file whose flag is set. The test is `aWriterThatTakesNoLockIsKnownByItsOpenFile`.

**Not seen.** A file in an older layout that is open on another machine, or with no lock by another user or under another name, or closed half filled, and does not change during the load, unless SWIFT's zeros show it.

**Test.** `ChangedFilesTest.anHdf5FileThatSaysThatItIsOpenForWritingIsRefused` and `inTheOldFormatItMustAlsoBeLocked`, and
`SimulationTest.particlesThatAreNotYetWrittenAreNotLoaded`.

**Open.** `soIsOneThatHasTheFileOpenUnderAnotherName` is expected to fail. Comparing inodes would touch every file that any process has open, and hang on a dead mount. Trusting the flag alone would refuse sound files of older libraries.
