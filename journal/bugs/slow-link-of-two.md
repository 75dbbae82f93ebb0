# A link that was slow between two nodes held every query back

**Found by** the fix of [congestion](congestion-looks-like-sick-links.md), as its cost, and listed by an independent review of `7143d708`.

**How it showed.** Queries ran at the speed of the one slow link, and the status named no node.

**Cause.** A verdict on a link must be confirmed against other partners. Each end passed those tests, and was cleared.

**Fix.** `SlowPairs` remembers against whom a node failed before it was cleared. If both ends keep failing against each other for 15 s, the one that does not lead is called sick. Its later tests use that same link.
A backlog at one peer does not qualify, since that peer passes its own tests.

**Wrong guesses.** At first one pass ended a run of failures, and two seeds of six then took over 40 s. Tests that overlap on one node share a result, whatever their partners, so now two passes in a row are needed.
Among three nodes, the two ends were the median, and were never suspected.

**Cost and limits.** A healthy machine idles until the link is mended. A new leader does not know the partner, so it clears the node, and then finds the link again. The fix has not met a congested cluster of 200 machines.

**Tests.** `FailSlowDetectorTest.oneEndOfALinkThatStaysSlowIsSickUntilThatLinkIsMended`, and the drill `SLOW_LINK_OF_TWO`.
