# A plain join was planned again for ever

**How it showed.** A join of four stored relations ran "first joins of out" 131 times in 20 s, and would have gone on for a
day.

**Cause.** The cost model asks how many rows the query has derived. One cut of the join sealed enough rows to favour another
cut. That plan dropped the first table, and so brought the first plan back.

**Fix.** The figure is kept in `SealedWork`, and only rises. As a last resort, `RepeatedStages` fails a query that has sealed
one table five times over with no new table and no loss in between, and says so. Neither costs time.

**Test.** `PlannerTest.aPlanDoesNotComeBackOnceTheTableThatEndedItIsDropped`, `CachedTablesTest` and `RepeatedStagesTest`.
`CachedTablesTest.aQueryWhoseIndexIsLostAgainAndAgainIsNotTakenToGoInCircles` shows that losses are no circles, and
`aQueryWhosePlansDropEachOthersTablesFails` that the leader stops a real one. A new index [can bring a cut back](cuts-taken-for-a-restart.md), as with `PlansAgreeTest`'s seed 100059, which only costs time. No other input of the cost model was found to: hubs, observed sizes and errors only
accumulate, a query holds on to the cached tables that it used, and `PlansAgreeTest` requires of its undisturbed random queries that no table is derived twice.
