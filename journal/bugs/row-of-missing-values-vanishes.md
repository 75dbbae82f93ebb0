# A row of missing values vanished

**How it showed.** Found by an independent review and by a tester of 7143d708. With `nan="-1"`, pandas's row `,` was dropped. DuckDB's null in a CSV of one column is a blank line,
which shifted `@row`.

**Cause.** Both were taken for no row, as a spreadsheet's empty rows are. With only a symbol column declared, such an empty row became a row instead.

**Fix.** The bytes cannot tell the two apart, so such a line is refused where the two readings would both load, with different rows. Blank lines at a file's end are still skipped.

**Tried and undone.** We also refused such a line between numeric rows when `nan` is not given. That broke a spreadsheet with an empty row, which 0.2.0 documents and reads (`OtherToolsTextTest`). The line holds no value,
and no reading of it gives a row, so skipping it loses nothing.

**Test.** `DoubtfulTextTest.aBlankLineThatMayBeANullShiftsNoRow` and `bareDelimitersAreNoRowForSomeColumnsAndOneForOthers`.
