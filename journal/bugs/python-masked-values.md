# Python loaded masked values, and rounded long doubles

**How it showed.** A masked entry was loaded as its filler, and two long doubles became one float.

**Cause.** `asarray` drops a mask, and `astype` rounds.

**Fix.** Both are errors that name the index.

**Test.** `test_masked_and_rounded_values_are_refused`.
