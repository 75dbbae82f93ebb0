# Each round of a recursion derived its aggregates' inputs again

**How it showed.** `PlansAgreeTest` found a table "derived twice" for seed 50693. The answer was right.

**Cause.** In a recursion that is evaluated in rounds, nothing needs an aggregate's inputs between its result and the next round. So a derived relation that only the aggregate read was dropped after each round, and derived again
for the next, however costly it was.

**Fix.** `RoundBasedRecursion` needs all its inputs until its last round. They take their room on disk for that long.

A table can still be derived again for an error check, if it was dropped before its rule came under suspicion. That happened in 7 of 1,117 random recursions with aggregates, at most once for each table, and every answer was right.

**Test.** `PlannedRoundsTest.whatOnlyTheAggregateReadsIsKeptFromRoundToRound`.
