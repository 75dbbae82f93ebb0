# A long formula failed for a row that its rule leaves out

**How it showed.** A rule with ten named quotients and `!broken(h)` failed with "too many aggregates and computed values"
once a broken halo had a radius of 0.

**Cause.** The error check split in two at each value that can fail and that another reads.

**Fix.** A value carries its error's code to the tests, definitions, counts and sums that read it, and the check does not
split there. It still splits for a range, for the group of a `min`, `max` or `mean`, and for an aggregate that can fail
inside. More than ten of those in one rule still pass the limit of 1,024 cases.

**Test.** `PlannedErrorsTest.aLongFormulaFailsOnlyInARowThatItsRuleKeeps`. What is left is expected to fail in
`PlannedErrorsTest.aRuleOfManyRangesIsCheckedToo`.
