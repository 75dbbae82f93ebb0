# A header that begins with `#` shifted the columns, or cost the first row

**How it showed.** Found by the tester of the clients. With `# id mass vmax` as its first line, `headers=true, columns="id:mass"` gave
`id` the masses. A row with a stray delimiter was shifted too. With `comment="#"` and columns by position, the first row was lost.
Found by reading the code, by a developer: a true relation with no columns, written with a header, read back as false.

**Cause.** In `facts`, rows were never compared with the header, even when its names chose the fields. And the header was the first
line that is neither blank nor a comment, whatever it held.

**Fix.** Rows must fit a header whose names are used. A header after comments or blank lines, whose names are not used, is refused if
it could be a row: its numeric columns hold numbers, or, if there are only symbols, the names are not the
declared ones. A header on the first line was skipped unseen, as in Soufflé, until [that too was checked](../decisions/files-as-saved.md).

**Cost.** Some true headers after comments are refused, such as `0,1`, or one above symbols with other names than the declared.

**Test.** `TextInputTest.rowsMustFitAHeaderWhoseNamesChooseTheFields`, `theFirstRowIsNotTakenForAHeader` and
`theHeaderOfARelationWithNoColumnsIsBlank`.

**Gaps,** found by two testers of this fix. It first tried to tell from a comment's words whether the comment named the columns, and `# name kind` above tabs, or SExtractor's
numbered list, still cost the first row. The guess is gone. The test is `aCommentMayListTheColumnsWithAnotherDelimiter`.
