# An id that came as a fact was rounded into a float

**Found by** a tester of 7143d708.

**How it showed.** 2^53 and 2^53 + 1 became one row of a `float` column, from `--fact` or from a list of numpy integers of two types.

**Cause.** numpy compares such scalars as floats, so the check of the largest missed it. `--fact` had no check.

**Fix.** Python compares them as its own integers. `--fact` refuses a whole number of up to 64 bits that a float cannot hold. A constant in
a program's text is still the nearest float, as in Soufflé. It costs nothing.

**Tests.** `test_integers_of_mixed_types_are_not_rounded` and `DailyLoopTest.aFactIsNotRoundedIntoAFloat`.
