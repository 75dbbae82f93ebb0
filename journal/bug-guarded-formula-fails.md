# A long formula failed for a row that its rule leaves out

**How it showed.** A rule with ten named quotients and `!broken(h)` failed with "too many aggregates and computed values"
once a broken halo had a radius of 0. So did one with eleven aggregates that have witnesses, or eleven values that are each computed in two ways.

**Cause.** The error check split in two at each value that can fail and that another reads.

**Fix.** A value carries its error's code to the tests and definitions that read it, and the check does not split there. If a
rule has more than three ranges and aggregates, they do the same (`StandIns`). A group that failed has one row, of stand-ins for its witnesses, which costs the check
one more relation for each such aggregate. Two definitions of one variable become a test and a definition that fails only if both do.

That last step needs both values first. The check therefore still splits where one definition is computed from the other, as in `a = x / y, b = a + 1, a = b - 1`, or where three
named values are equated in a chain. More than ten separate groups of that kind pass the limit of 1,024 cases. The query then fails, and gives no wrong answer.

**Test.** `PlannedErrorsTest.aLongFormulaFailsOnlyInARowThatItsRuleKeeps`, `aRuleOfManyRangesOrAggregatesFailsOnlyInARowThatItKeeps`,
`aRuleOfManyWitnessesIsCheckedToo` and `aRuleOfManyValuesThatAreComputedTwiceIsCheckedToo`. What is left is expected to fail in
`aRuleOfManyValuesThatAreComputedFromEachOtherIsCheckedToo`.
