# One analyst's receipts shut everybody out

**How it showed.** After 16,000 requests to drop views, each with a long id, every submission got a 503, the operator's too.

**Cause.** Drops checked no room for their receipts, the length of that id was not limited, and those receipts were charged to an
analyst called `views`.

**Fix.** `RequestLedger` gives the receipts of changes and refusals a budget, a quarter of the queries', of which each analyst has
a fair share. The operator has a share whatever the others hold. On the smallest nodes a share is about 10,000 changes in 30
minutes, and beyond it changes get a 503.

**Test.** `LateCopiesTest.oneAnalystsReceiptsShutNobodyElseOut`.
