# `nan="skip"` kept rows if no rule read the missing value

**How it showed.** Found by an independent review of 7143d708. `components` joined two components by an edge whose weight was NaN.

**Cause.** A last column that no rule uses was not read at all in formats with names.

**Fix.** With `nan="skip"` it is read, and only then replaced. It may hold any number, even an integer that a float would round.

**Test.** `DoubtfulTextTest.aMissingValueSkipsItsRowEvenIfNoRuleReadsIt`.
