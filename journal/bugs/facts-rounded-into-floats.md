# An id that came as a fact was rounded into a float

**Found by** a tester of 7143d708.

**How it showed.** 2^53 and 2^53 + 1 became one row of a `float` column, from `--fact` or from a list of numpy integers of two types.

**Cause.** numpy compares such scalars as floats, so the check of the largest missed it. `--fact` had no check.

**Fix.** Python compares them as its own integers. `--fact` refuses a whole number of up to 64 bits that a float cannot hold. It costs nothing.

A tester of 5ef20a8a saw that a parameter, and a fact in the program's text, were still rounded. Such a numeral is now refused wherever it is stored or matched: as a parameter, in an atom, and beside `=` or `!=`.
Refusing it everywhere was simpler, but would have broken a bound such as `x < 9223372036854775807`, where the nearest float is what is meant. A program that has such a value needs `.0` after it.

**Tests.** `RoundedNumeralsTest`, `test_an_id_is_not_rounded_to_a_float_parameter`, `test_integers_of_mixed_types_are_not_rounded` and `DailyLoopTest.aFactIsNotRoundedIntoAFloat`.
