# The message of an `.error` sometimes had no values

**How it showed.** With 12 offending rows the query failed with "the value {x} is bad".

**Cause.** The row comes from the table's sample, and a part of a few rows could sample none.

**Fix.** A part always samples the row with its lowest ticket. Tables of very small parts have slightly larger samples.

**Test.** `PlannedErrorsTest.theMessageOfAnAssertionAlwaysHasItsValues`.
