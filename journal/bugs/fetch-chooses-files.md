# Fetching someone else's query could overwrite any file in or beside the folder

**How it showed.** A program that named `.bashrc` or `.` as its output made `fetch` replace that file, or write beside the folder.
An output also replaced a pipe, and an interrupt left a hidden draft.

**Cause.** Only absolute names and `..` were refused.

**Fix.** A name that is hidden or passes a link is replaced by the relation's, with a note. With no `-D`, so is any name but a
data file's. Only an ordinary file is ever replaced, and drafts are removed at exit.

**Test.** `CommandFilesTest.someoneElsesProgramCannotChooseWhereItIsFetchedTo`, `anOutputReplacesOnlyAnOrdinaryFile` and
`anInterruptedCommandLeavesNoDraft`.
