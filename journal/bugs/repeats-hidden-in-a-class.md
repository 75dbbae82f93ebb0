# A pattern hid its repeats in what looked like a class

**How it showed.** Compiling `[%-[:alpha:]((a{1000}){1000}){1000}]` filled the heap. No release had this: it came with
[the fix for escapes](pattern-escape-refused.md), and was found in its review.

**Cause.** Classes were blanked out before the states were counted. The blanking took `[:alpha:]` for a named class, and so
the whole pattern for one class. RE2 reads `%-[` as a range, and ends the class at the first `]`.

**Fix.** In a pattern that has `[:`, only escapes and quotations are blanked out. Its classes count as text, as they once
did, which can only overstate its size.

**Test.** `MatchPatternsTest.patternsThatAreCostlyToCompileAreRefused`.
