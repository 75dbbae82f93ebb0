# One pattern stopped every node

**How it showed.** `(?i)[a-z\x{c0}-\x{ffff}]` never finished compiling. Calculated, it held every worker until the nodes were
ended.

**Cause.** RE2/J 1.8 folds case until it is back at the first letter, and asks the JDK where its own table is silent. For
U+1C80 to U+1C88 the JDK's answers never lead back.

**Fix.** `CaseFolding` gives those nine letters entries in the library's table, by reflection, so they match only themselves
and such patterns work. A pattern may have at most 100 classes such as `\pL`: 490 took half a second to compile.

**Test.** `MatchPatternsTest`, which tries every code point that has another case.
