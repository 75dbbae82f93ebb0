# The smallest floats printed with a digit too many

**How it showed.** `5e-324` printed as `4.9e-324`.

**Cause.** Java gives two digits where they are closer than one.

**Fix.** Subnormal values try one digit first.

**Test.** `ValuesTest.floatsPrintWithNoNeedlessDigits`.
