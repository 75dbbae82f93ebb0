# A header that begins with `#` shifted the columns, or cost the first row

**How it showed.** Found by the tester of the clients. With `# id mass vmax` as its first line, `headers=true, columns="id:mass"` gave
`id` the masses. A row with a stray delimiter was shifted too. With `comment="#"` and columns by position, the first row was lost.
Found by reading the code, by a developer: a true relation with no columns, written with a header, read back as false.

**Cause.** In `facts`, rows were never compared with the header, even when its names chose the fields. And the header was the first
line that is neither blank nor a comment, whatever it held.

**Fix.** Rows must fit a header whose names are used. A header after comments or blank lines, whose names are not used, is refused if
it could be a row: its numeric columns hold numbers, or, if there are only symbols, a comment has as many fields and the names are not the
declared ones. A header on the first line is skipped unseen, as in Soufflé.

**Cost.** Some true headers after comments are refused, such as `0,1`. A row of only symbols is still taken for the header if
`headers=true` is said of a file whose comments do not list the columns on one line: nothing tells it from one.

**Test.** `TextInputTest.rowsMustFitAHeaderWhoseNamesChooseTheFields`, `theFirstRowIsNotTakenForAHeader` and
`theHeaderOfARelationWithNoColumnsIsBlank`.

**A gap,** found by the tester of this fix. `# name kind` above rows with tabs was taken for prose, and the first row was lost. A comment
that has all the declared names now lists the columns, whatever separates them. The test is `aCommentMayListTheColumnsWithAnotherDelimiter`.
