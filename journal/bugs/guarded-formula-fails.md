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

**Fixes that failed.** Version 0.1.0 answered none of these either: it refused such rings from seven values on, and a hundred cycles, and had not planned 33 keys and 33 aggregates after a minute. Lifting the limit of 1,024 was tried on that last
rule, which then had not finished after 200 s. So was taking every aggregate before the first split, which computes each once and stays under the limit: that rule, and one whose aggregates read the keys, had not finished after 200 s on busy cores.
We then built joins that pass a failed key on: the atom reads a copy of its relation that has each row under its key and under a mark of failure. That left one case, but of 67 atoms, and the planner
was still cutting it into stages after 100 s. Letting all the aggregates share their groups had not finished after 70 s on idle cores. Both were undone.

**The chain.** A check that would have over 1,024 cases is now written as a chain of short clauses (`CheckChain`). Each link is a relation of the variables that are still needed, and of the worst error so far.
The case in which a key failed and the case in which it did not derive the same link, so cases no longer add up. The rule of 33 keys and 33 aggregates now gives its answer, in 150 stages that took 40 s to plan in all on two busy cores.
To try it widely, we made every check a chain, and ran `PlannedErrorsTest`, `CyclicDefinitionsTest`, `InjectedErrorsTest` and 500 seeds of `PassConditionsTest`.

Its cost is that no planner orders the links by size. They follow the written order, with tests first and cross products last. We first also chained every check of over 500 joins, and a tester had a rule of 12 keys,
which had taken 18 s, run to its time limit in a bad order. So the chain now serves only rules that would otherwise fail.

**What is left.** The check of a ring of values that define each other grows with the square of the ring, so planning one of 50 still times out. A chain does not shorten the unrolling.

**Test.** In `PlannedErrorsTest`, the tests from `aLongFormulaFailsOnlyInARowThatItsRuleKeeps` on. `CyclicDefinitionsTest` compares random cycles with the reference evaluator, and fails if there are too few rounds or the copies are not tied.
`soIsOneOfManyComputedJoinKeysAndAggregates` takes the chain. `PlannerTest`'s rule with too many cases is now one of 363 nested counts.
`PlannedErrorsTest.theCheckOfARingOfValuesGrowsAsTheRingDoes` is the expected failure.
