# A full disk left old and new outputs side by side, and `-q` hid a relation that was left out

**How it showed.** Both were suspected by the tester of the clients. If the disk filled as a second output was finished, the command failed
with the first already replaced. `load -q` did not say that an input had no file.

**Cause.** Each file was finished, synced and renamed before the next, and compressed and Parquet files write their last bytes as they are
finished. The message was printed as progress is.

**Fix.** `RowWriter.commitAll` finishes and syncs every file before it renames any. The renames are still one after another, so a
command that is killed between two leaves both kinds. The message is now a warning.

**Test.** `OutputTest.noFileIsReplacedIfTheDiskFillsAsAnotherIsFinished` and `CommandFilesTest.aQuietLoadStillSaysWhatItLeavesOut`.
