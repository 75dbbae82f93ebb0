# The shell skipped checks

**Found by** a tester of 7143d708.

**How it showed.** An `.error` that failed under `accrete query` passed in the shell. So did the library's check for a missing snapshot.

**Cause.** The shell asks each question with `.only`, which drops the checks of inputs that the question does not need.

**Fix.** The shell's programs keep every check whose inputs are stored. A user's own `--only` is unchanged.

**A fix that failed.** At first an input counted as stored if it named its data set. A tester showed that a plain `.input` does not. The shell now lists them.

**Cost.** A question in the shell also reads the inputs of the session's checks.

**Test.** `DailyLoopTest.theShellKeepsTheChecksOfRelationsThatAQuestionDoesNotRead`.
