# Two outputs that named one file in two ways overwrote each other

Found by a tester of [the fix for outputs](outputs-replaced-in-part.md).

**How it showed.** With `-D o`, the filenames `x.csv` and `../o/x.csv` gave one relation's rows, and exit code 0.

**Cause.** The paths were compared as they were written.

**Fix.** They are compared with their folders' real paths. It costs nothing.

**Test.** `CommandFilesTest.twoOutputsCannotNameOneFileInTwoWays`.
