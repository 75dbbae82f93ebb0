# Busy nodes kept a sick one from being tested

**Found by** reading, after [the tests were limited](health-checks-swamp-the-leader.md), and listed by an independent review of `7143d708`.

**How it showed.** Among eight nodes, three healthy ones that reported more strain than a sick one took every test.

**Cause.** Suspects were tested slowest first, and only a few at a time.

**Fix.** A suspect's claim is its slowdown times the time since it last passed. The slowest are still tested most often, and every claim grows until it wins. The leader keeps one time for each live node and resource.

**Test.** `FailSlowDetectorTest.aSickNodeIsTestedAlthoughBusierOnesKeepReporting`.
