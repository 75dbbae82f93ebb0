# A node that stayed away for two minutes delayed a query by 96 seconds

**How it showed.** Seed 3 of the drill `CRASH_AFTER_HANDOVER` ends 96 s later than on a twin without faults, once the dearest crash excuses nothing.
One node of five is down for 120 s of a query of 344 s, and is killed again when it is back.

**Cause.** Hardly any work is done again. While the node is away, two survivors own three of the ten partitions each, in place of two, and the stage goes at their pace.

**Fix.** None was tried. More and smaller partitions would spread a lost node's share more evenly.

**Test.** `DrillsTest.aNodeThatStaysAwayCostsUnderAMinute` is that seed, unchanged, and is expected to fail.
