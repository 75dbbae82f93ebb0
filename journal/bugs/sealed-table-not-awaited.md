# A sealed table was dropped while its holders restarted

**How it showed.** In the outside check two nodes restarted together, and a query built an index again. One of them had rot too, so that
run may have had another cause. A test of the leader shows this one.

**Cause.** The leader waited only for the inputs of a running stage, and by that stage's age. A table for a later stage was dropped at once,
and so was the input of a stage that had just begun.

**Fix.** It waits for all the tables of a query, for 30 s. At first the wait was also limited to a quarter of the query's age, and the outside check twice saw
a query seal a stage again after its holders had been out of reach for 3 to 15 s. If both holders are gone for good,
the query begins that much later to derive the table again.

**Test.** `CachedTablesTest.aSealedTableThatIsReadLaterWaitsForHoldersThatAreBrieflyAway` and `aYoungQueryWaitsForThemToo`.
