# The parity of a vanished file stayed until a restart

**How it showed.** A part's file was deleted behind the node's back, and the node had no further use for the part. Its parity stayed, and took 3% of the part's size.

**Cause.** Parity was deleted with its file, or at a start. A node forgets a file that has vanished, so nothing deleted that file again.

**Fix.** The parity goes when the file is forgotten, or when the attempt to fetch it again is given up. It costs nothing, since a file that reappears gets new parity.

A related finding is not a bug: after an upgrade, parity for the existing files may use up a nearly full disk. It keeps to `--disk` and to the reserve, and a file whose parity does not fit is still a copy. Leaving that room to queries instead would leave loaded data [open to rot](unread-rot.md). The upgrade's page now gives the figure.

**Test.** `DamagedFilesTest.soIsTheParityOfAFileThatHasVanished` and the two after it.
