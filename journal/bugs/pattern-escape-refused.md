# A valid pattern was refused

**How it showed.** `a|\x{2014}` was "too long, or repeats too often".

**Cause.** The braces of the escape were counted as a repeat.

**Fix.** Escapes, classes and quotations are blanked out before the states are counted. It costs nothing.

**Test.** `MatchPatternsTest.bracesInEscapesAndClassesAreNoRepeats`.
