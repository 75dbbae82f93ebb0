# A quoted line break in a large file made a row up

**How it showed.** In a CSV file of over 32 MB that was read for numbers only, a split could begin inside quotes and read their
text as a row.

**Cause.** Nothing enforced the documented rule against such files.

**Fix.** The split before it sees a record cross its end on a later line, and fails the load. The first wrong boundary always
follows a right one, so it cannot be missed.

That refused valid files. `RecordBoundary` now follows both readings of the line at a split's start, inside quotes and outside, until they meet or one breaks the rules of quoting. The check above stays, so a wrong choice
can only fail the load. That takes a field of over about 100 KB or, as a tester found, fields that all begin and end with a line break, under which both readings are sound. Both are still refused. Counting the quotes from the file's start would be exact, but every node would read the whole file.

**Tests.** `aQuotedLineBreakNeverMakesARow` and `aLargeFileMayHaveAnyQuotedLineBreaks` in `TextInputTest`.
