# A count passed for a row of `-D -`

It was among the known small faults of 5ef20a8a.

**How it showed.** The line of a `.printsize` followed the rows on standard output, so a pipe read it as one more.

**Cause.** Soufflé prints both there, but always frames the rows. We print a lone relation with no frame.

**Fix.** The count goes to standard error in that case.

**Test.** `WithoutClusterTest.aCountIsNotMixedIntoPrintedRows`.
