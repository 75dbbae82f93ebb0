# A log that could not be read once was deleted

**How it showed.** Coordinators that started on segments without read permission deleted them, and said nothing. One "Too many
open files" did the same.

**Cause.** Ratis was told to keep the good prefix of a corrupt segment, and it takes any exception for corruption. It also formats
its folder if it fails to list the parent.

**Fix.** `LogRecovery` reads every file before Ratis does. It throws if a file cannot be read, and cuts the log only where bytes
that it has read are wrong, after copying them to `consensus/cut-off`. Ratis now fails on any error, and is given a second, absent
folder, which turns its formatting off. The log is read twice at each start.

**Test.** `LogRecoveryTest.filesThatCannotBeReadForAWhileAreKept`.
