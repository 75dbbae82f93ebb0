# The shell showed another data set's rows

**Found by** a tester of 7143d708.

**How it showed.** After `.input halo(dataset="two")`, typing `halo` printed the rows of the session's own data set. It also printed a stale
relation without a word, and an appended duplicate twice.

**Cause.** A name skipped the query unless the session had rules or facts for it.

**Fix.** It skips the query only if the session says nothing of the relation and has no checks, and the stored rows are current and known to be distinct.

**Cost.** In the other cases the name runs a query, which takes long on a large relation. `accrete preview` still reads rows where they lie.

**Test.** `DailyLoopTest.aRelationsNameInTheShellGivesWhatAQuestionWould`.
