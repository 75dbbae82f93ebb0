# A long formula failed for a row that its rule leaves out

**How it showed.** A rule with ten named quotients and `!broken(h)` failed with "too many aggregates and computed values"
once a broken halo had a radius of 0.

**Cause.** The error check split in two at each value that can fail and that another reads.

**Fix.** A value carries its error's code to the tests and definitions that read it, and the check does not split there. If a
rule has more than three ranges and aggregates, they do the same (`StandIns`). The check still splits at an aggregate with a
witness, since a group that failed has no rows to stand in for its witnesses. No fix for that was tried: more than ten such
aggregates that can fail still pass the limit of 1,024 cases.

**Test.** `PlannedErrorsTest.aLongFormulaFailsOnlyInARowThatItsRuleKeeps` and
`aRuleOfManyRangesOrAggregatesFailsOnlyInARowThatItKeeps`. What is left is expected to fail in
`aRuleOfManyWitnessesIsCheckedToo`.
