# The time left was too low

**How it showed.** A stage whose cheap scans came first showed [several times too little](../decisions/deep-graph.md) time left. The figure also left out the time to store the result.

**Cause.** The rate of the running scan was applied to the rows of scans that had not begun.

**Fix.** There is no estimate until every scan has begun, and the rate is measured from then on. The cost is that such a stage shows no figure at first. The command now
says "about 30 s before storing", and estimates the storing once that has begun. The figure is still an extrapolation, and is too low if the last rows of a scan are the dearest.

**Test.** `RemainingTimeEstimatorTest.aCheapScanSaysNothingOfOneThatHasNotBegun`.
