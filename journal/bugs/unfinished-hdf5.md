# An HDF5 file was loaded while it was half written

**How it showed.** Found by the tester of the clients. An append took a SWIFT snapshot whose writer had filled 60 of its 100 particles, made a
member out of the zeros, and never read the snapshot again.

**Cause.** Only the file's length was checked, and changes were noticed only if they fell within the load.

**First fix.** A file whose superblock says that it is open for writing was refused. Before version 3 of the superblock the flag was thought to be
stale too often, so there it counted only if `/proc` showed a writer's lock or open file. That missed a writer on another machine, of another user or under
another name, and any writer that had been killed, whose unwritten rows loaded as zeros.

**Fix.** The wrong guess was that a stale flag looks like a live one. Very old libraries left the flags at 3, and today's writers set them to 1. So `Hdf5File` refuses
flags of 1 in every layout, accepts 3 before version 3, and no longer searches `/proc`. All 287 real and sample files at hand have flags of 0.
The reader takes no lock, since a simulation that reopens its file would then fail. SWIFT's reader also refuses two particles whose id and group are both 0.

The readers of GADGET-4 and AREPO refuse two members whose id is 0 (`IncompleteSnapshotsTest.unwrittenIdsAreRefusedInGroupOrderToo`).

They also refuse a halo that has particles and the mass 0, if the first halo has a mass (`SimulationSurveyTest.aCatalogueWhoseMassesAreHalfWrittenIsRefused`).

**Still open.** Any other dataset that was closed half filled has the very bytes of one that holds zeros, so no reader can notice it. `Hdf5ViewsTest.rowsThatWereNeverWrittenStillReadAsZeros` is the expected failure.

**Test.** `ChangedFilesTest.anHdf5FileThatSaysThatItIsOpenForWritingIsRefused`, `soIsOneInTheOldLayout` and
`theFlagsThatVeryOldLibrariesLeftInSoundFilesAreAccepted`, and `SimulationTest.particlesThatAreNotYetWrittenAreNotLoaded`.
