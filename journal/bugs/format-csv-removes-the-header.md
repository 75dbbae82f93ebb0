# `--format csv` removed the header of a CSV

**How it showed.** Found by a tester of 7143d708. An output with `format="csv"` no longer read back in that format.

**Cause.** The flag replaced the directive's format with one that has no header.

**Fix.** It leaves `csv` as it is.

**Test.** `CommandFilesTest.askingForCsvTwiceKeepsTheHeader`.
