# A quoted line break in a large file made a row up

**How it showed.** In a CSV file of over 32 MB that was read for numbers only, a split could begin inside quotes and read their
text as a row.

**Cause.** Nothing enforced the documented rule against such files.

**Fix.** The split before it sees a record cross its end on a later line, and fails the load. The first wrong boundary always
follows a right one, so it cannot be missed.

**Test.** `TextInputTest.aQuotedLineBreakNeverMakesARow`.
