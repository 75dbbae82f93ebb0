# The shell kept rules that were commented out

Found by the tester of the clients.

**How it showed.** In a script, the rules after a blank line inside `/* ... */` became part of the program, and a later `\save` stored their rows.

**Cause.** A blank line ended an entry before the shell had looked for an open comment.

**Fix.** An entry goes on until its comment is closed. At the prompt, Ctrl-C gives it up.

**Test.** `LineEditingTest.enterContinuesThese`.
