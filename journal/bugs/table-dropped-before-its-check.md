# A table was dropped during an error check, and derived again

**Who found it.** `PlannedOrdersTest`, with seed 809.

**How it showed.** The plan of a failing query derived one relation twice. The outcome was right.

**Cause.** A rule is blamed only once the earlier relations that may fail are there. While the rule's check ran, nothing needed one of those, so the planner dropped it.

**Fix.** Those relations count as needed during the check. Our first guess was that a check which waits for another loses what it reads, and keeping those tables did not help.

**What is left.** A table that was dropped before the error was first met is still derived again. Keeping every such table would cost sound queries disk.

**Test.** `PlannedOrdersTest.aTableThatMayFailOutlastsTheCheckOfItsReader`.
