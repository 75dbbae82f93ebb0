# A guarded `if` made the optimiser drop tests

**Who found it.** An independent review of 7143d708.

**How it showed.** With `if(m > 0, to_number(log10(m)), -1)` on a run with no stars, a later `b >= 10` passed every row. Other programs lost a column's values, or hid a division by zero.

**Cause.** `ClauseBounds` gave an operation no values if any operand had none, as when it fails in every row. An `if` needs only one of its two values. `normalize`, `remove-constant-columns` and `mayFail` trusted the empty bounds.

**Fix.** The bounds of an `if` are the union of those of its values. We read every other maker and user of bounds, and found one more way to empty bounds: the ends of a float column whose bounds are unknown are not floats.
We found no input that has such bounds, but they now admit every value. Neither change costs anything.

**Test.** `NearMissesTest.aConditionalWithAValueThatIsNeverInRange`. `ExpressionBoundsTest` compares the bounds of 20,000 random expressions, at the edges of their domains, with the reference evaluator, and fails without the fix.
So does `PassConditionsTest`, in 31 of its 1,800 seeds, with `ClauseBounds` as it was at 7143d708. Its first form missed the bug in 4,000 mutants, since it shared its seeds evenly and few programs test a derived column. The short programs then got most of the seeds, and one failed. A tenth of the mutants now give a column such a conditional and test it.
