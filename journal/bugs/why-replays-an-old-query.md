# `why` contradicted an answer of an earlier release

**Found by** a tester of the fixes of `if`.

**How it showed.** After an upgrade, `why` proved a row that 0.2.0 had wrongly left out of the answer.

**Cause.** `why` evaluates the rules again with the present release, and did not look at the answer.

**Fix.** A query records `Invocation.REVISION`. For one with an earlier revision, `why` first runs the program again and compares the digests. If they differ, it refuses, and names the query that has the right rows.
Refusing every old query was simpler, but most of their answers are right.

**Cost.** A question about an old query runs that query once more.

**Test.** `OldRecipesUpgradeTest`.
