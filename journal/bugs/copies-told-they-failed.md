# Copies of requests that had acted were told that they had failed

Found by the tester of the cluster under faults.

**How it showed.** A block of a clustered load, repeated after the commit, got a 500. A `replace`, repeated just after its query was deleted, got a 404. Both are final, and so mean "no effect".
And an abort of a committed load got a 200, while the rows stayed.

**Cause.** Each reply was worked out from an entry that had gone: the staged table, or the query. `LoadManager.abort` passed over a committed load in silence.

**Fix.** The two copies get a 503, which claims nothing, with a message that says what is known. The abort gets a 400. It costs nothing.

**Tests.** `LateCopiesTest.aBlockWhoseTableHasGoneIsNotSaidToHaveFailed`, `norIsASubmissionWhoseQueryHasJustBeenDeleted` and `aCommittedLoadIsNotSaidToHaveBeenAborted`.
