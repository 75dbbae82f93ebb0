# Printing to a full disk exited 0

**How it showed.** `-D -`, `--json` and `rules NAME` reported success though nothing was written.

**Cause.** A `PrintStream` hides its errors.

**Fix.** Every command asks for them before it succeeds, and after each block of rows. A reader that stops early, such as `head`,
therefore also gives exit code 1.

**Test.** `CommandFilesTest.whatCouldNotBePrintedIsAFailure`.
