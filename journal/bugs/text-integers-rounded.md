# Integers in text were rounded into a float

**How it showed.** Found by an independent review of 7143d708. `inspect` declared unsigned ids beside -1 as `float`, and different ids became one.

**Cause.** Only the binary formats checked for rounding.

**Fix.** An integer in a `float` column must be that float exactly, or its shortest spelling. The limit of 2^53 that binary formats have would refuse Accrete's own results, which
print floats below 10^17 without an exponent. `inspect` declares such a column `symbol`, with a remark.

**Test.** `DoubtfulTextTest.noIntegerIsRoundedIntoAFloat` and `aFloatMayStillBeWrittenAsAnInteger`.
