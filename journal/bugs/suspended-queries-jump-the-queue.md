# Suspended queries went ahead of other analysts' queued ones

**How it showed.** One analyst had eight heavy queries running and two suspended, and another had one running and one queued. Both places that came free went to the first.
By taking a snapshot of each new query while it was small, an analyst could keep the other's second query waiting for ever.

**Cause.** A [suspended stage](more-than-eight-heavy-queries.md) took a free place before the queue was served, in order of submission. For a queued query it also counted as holding one.

**Fix.** Suspended and queued queries wait in one line, in which the analyst with the fewest running is first. A suspended query still counts towards its analyst's share of all
admitted queries, since it holds memory. It may now wait longer.

**Test.** `QueryingTest.aFreedPlaceGoesToTheAnalystWithFewestWhetherSuspendedOrNot`. Two parts of suspension had no test that failed without them, and now have
`aNewLeaderKnowsWhichStagesHaveThePlaces` and `OrdersBuilderTest`.
