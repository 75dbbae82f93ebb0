# A full disk left old and new outputs side by side, and `-q` hid a relation that was left out

**How it showed.** Both were suspected by the tester of the clients. If the disk filled as a second output was finished, the command failed
with the first already replaced. `load -q` did not say that an input had no file.

**Cause.** Each file was finished, synced and renamed before the next, and compressed and Parquet files write their last bytes as they are
finished. The message was printed as progress is.

**Fix.** `RowWriter.commitAll` finishes and syncs every file before it renames any. The message is now a warning.

An independent review of 7143d708 listed what remained: a command that was killed between two renames left both kinds. So the old files are now removed, but for the first, before any is renamed.
A kill can then leave files missing, which any reader notices, unlike a marker beside them. It costs up to two syncs of the folder for each file.

**Test.** `OutputTest.aCommitThatStopsHalfwayLeavesNoOldFileBesideANewOne`, `OutputTest.noFileIsReplacedIfTheDiskFillsAsAnotherIsFinished` and `CommandFilesTest.aQuietLoadStillSaysWhatItLeavesOut`.
