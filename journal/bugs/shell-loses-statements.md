# The shell kept other rules than it was given

Found by a tester of [the fix for comments](shell-blank-line-in-comment.md).

**How it showed.** In each case a later `\save` stored the wrong rows.
- After `a(2). ?- a(x).`, or an include that ends in a question, the fact had gone.
- After `a(2). b(3).`, `\forget a` left `a(2)` and did not say so.
- In a script, a blank line inside a rule made its body a fact.

**Cause.** The shell keeps or drops whole entries. And a blank line ended an entry in a script too, though only someone at the prompt needs that way out.

**Fix.** An entry that has a question and more is refused. At first it was kept, but a tester showed that its `answer` then hid a stored relation of that name. `\forget` is an error if the relation still has rules or facts afterwards. A blank line ends an entry only at the prompt. The cost is that a file with a question cannot be included in the shell.

**Tests.** In `DailyLoopTest`: `theShellRefusesStatementsThatShareAnEntryWithAQuestion`, `theShellSaysWhatItCannotForget` and `aBlankLineEndsNoRuleInAScript`.
