# A sealed table was dropped while its holders restarted

**How it showed.** In the outside check two nodes restarted together, and a query built an index again. One of them had rot too, so that
run may have had another cause. A test of the leader shows this one.

**Cause.** The leader waited only for the inputs of a running stage, and by that stage's age. A table for a later stage was dropped at once,
and so was the input of a stage that had just begun.

**Fix.** It waits for all the tables of a query, for a quarter of the query's age and at most 30 s. If both holders are gone for good,
the query begins that much later to derive the table again.

**Test.** `CachedTablesTest.aSealedTableThatIsReadLaterWaitsForHoldersThatAreBrieflyAway`.
