# A table that is cut short under a query ends its node

**Found by** a tester of `d16884d6`.

**How it showed.** One node's tables were cut to half their length while a stage read them. The node exited with "a defect in worker-0; please report this". The others took over, and the answer was exact. By reading, a bad sector under a table does the same.

**Cause.** Stages read tables through mappings, and the JVM reports a page that cannot be read with an `InternalError`, which ends a worker's thread.

**Why the exit stays.** Compiled code does not throw that error at the read. It goes on with an undefined value, and throws at some later point, which may be in another query's step or halfway through a change to what a worker's stages share.
The error names no file either. Catching it would trade a crash, which every promise allows for, for a chance of a wrong answer. Reading without mappings would be sound, but is a rewrite of the probes.

**What was fixed.** The log now points at the disk, and says to start the node again. A restart checks every file, and fetches the bad ones.

**Test.** `FatalExitTest` has the message. The exit has no test, and still happens on `f8d00c91`.
