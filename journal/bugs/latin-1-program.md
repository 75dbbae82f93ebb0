# A program in Latin-1 changed its symbols

**How it showed.** Found by a tester of 7143d708. A constant with an umlaut matched no row, and different letters became equal.

**Cause.** Bytes that are not UTF-8 were replaced as the file was read.

**Fix.** A string that holds such bytes is refused. Refusing the whole file would break programs that have them only in comments.
A tester of abf34d95 saw that Python raised `UnicodeDecodeError` even for a comment. It now follows the same rule.

**Test.** `CommandFilesTest.onlyTheCommentsOfAProgramMayBeInAnotherEncoding`, and the test of that name in Python.
