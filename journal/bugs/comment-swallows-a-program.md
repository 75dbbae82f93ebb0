# A comment swallowed a program whose lines end with CR

**Found by** a tester of abf34d95.

**How it showed.** The command gave the answer of the rules above the first `//`, and exited with 0. Python ran the same file whole.

**Cause.** A lone CR counted as a blank, and only LF ended a comment.

**Fix.** A line ends with LF, CRLF or CR, for comments, line markers and the places in messages. It costs nothing.

**Test.** `LinkerTest.aLineMayEndWithACarriageReturn`.
