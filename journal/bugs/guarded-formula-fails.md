# A long formula failed for a row that its rule leaves out

**How it showed.** A rule with ten named quotients and `!broken(h)` failed with "too many aggregates and computed values"
once a broken halo had a radius of 0. So did one with eleven aggregates that have witnesses, or eleven values that are each computed in two ways.

**Cause.** The error check split in two at each value that can fail and that another reads.

**Fix.** A value carries its error's code to the tests and definitions that read it, and the check does not split there. If a
rule has more than three ranges and aggregates, they do the same (`StandIns`). A group that failed has one row, of stand-ins for its witnesses, which costs the check
one more relation for each such aggregate.

Values that define each other, as in `a = x / y, b = a + 1, a = b - 1`, still split after that, and so did eleven values that one aggregate reads. Now a check that passes 64 cases starts again with stand-ins throughout,
and `SingleDefinitions` leaves each variable one definition: all of them become tests, and the variable takes the value of any that succeeds. A cycle of definitions is unrolled, with one round for each of its
variables that has several. The copy of a range or a witness must equal its original, or one value's error would be charged to another's row.

Cases no longer multiply, but a check is still a large plan. With 60 such cycles a query took 37 s to plan on a busy core, and one ring of 50 values took over a minute, which is the limit for planning a stage. A check also keeps one case for each
computed join key, and counts each case's aggregates towards the limit of 1,024. Such a query fails, and gives no wrong answer, but whether it fails depends on whether its plan meets the error.

**What is left.** Version 0.1.0 answered none of these either: it refused such rings from seven values on, and a hundred cycles, and had not planned 33 keys and 33 aggregates after a minute. Lifting the limit of 1,024 was tried on that last
rule, which then had not finished after 200 s. So was taking every aggregate before the first split, which computes each once and stays under the limit: that rule, and one whose aggregates read the keys, had not finished after 200 s on busy cores.
We then built joins that pass a failed key on: the atom reads a copy of its relation that has each row under its key and under a mark of failure. That left one case, but of 67 atoms, and the planner
was still cutting it into stages after 100 s. Letting all the aggregates share their groups had not finished after 70 s on idle cores. Both were undone. A cure needs a check that is written as a chain of short clauses.

**Test.** In `PlannedErrorsTest`, the tests from `aLongFormulaFailsOnlyInARowThatItsRuleKeeps` on. `CyclicDefinitionsTest` compares random cycles with the reference evaluator, and fails if there are too few rounds or the copies are not tied.
`PlannerTest`'s rule with too many cases was one of these cycles, and is now one of 33 join keys and 33 aggregates. What is left is expected to fail in `PlannedErrorsTest.soIsOneOfManyComputedJoinKeysAndAggregates`; a ring takes too long for a test.
