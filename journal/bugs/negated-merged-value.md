# A negation that named a merged value dropped its rule

**Who found it.** An independent review of 7143d708.

**How it showed.** Given `degree(x, count y) :- edge(x, y)`, the rule `found(x) :- edge(x, _), !degree(x, 1).` derived nothing, and the query was complete.
`min` and `max` behaved alike, and a `.error` of this shape never fired.

**Cause.** `drop-restated-groups` dropped every clause that negates an aggregate beside a repeat of its body. That is right if the negation asks whether the group exists, as lowering's own negations do.
The pass also took users' merged relations for aggregates, and their negations may name a value.

**Fix.** The negation must name the group's columns and no others. `correlate-counts` had the same gap and has the same condition now, although we found no program that reaches it. The fix costs nothing.

**Test.** `NearMissesTest.aNegationThatNamesAMergedValue`. `PassConditionsTest` also finds it without the fix, by mutating a program that the pass rewrites rightly: with this pass as it was at 7143d708, 28 of its 1,800 seeds fail. Only 2 did before the mutants came to name a value in a negation on purpose.
