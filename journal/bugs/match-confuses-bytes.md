# `match` took all bytes that are not UTF-8 for the same

**How it showed.** Found by the tester of the engine's answers: `match(substr("é", 0, 1), substr("é", 1, 1))` held.

**Cause.** Pattern and text were decoded with U+FFFD in place of whatever was not UTF-8. The reference evaluator did the same.

**Fix.** Each such byte becomes a character of its own, as it does in a page of JSON. So `.` now matches one byte of a character that was cut short, and not all of them.

**Test.** `ExpressionEvaluatorTest.aMatchTellsApartBytesThatAreNotUtf8`.
