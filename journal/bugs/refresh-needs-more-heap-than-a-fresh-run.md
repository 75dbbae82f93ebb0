# A refresh ran out of heap where a fresh run did not

**Found by** an independent review of 7143d708.

**How it showed.** The refresh of `accretion-histories` over 1,280 haloes failed on nodes of 1200M and four threads, and so nothing in its data set could be refreshed.

**Cause.** A rule with five aggregates has many delta rules. They share one stage, and every worker takes heap for each.

**Fix.** When a query that was given its former rows fails, for any reason, the refresh runs that recipe afresh. Dividing the stage was not tried: it would mend this shape only, and delta rules can
also take more time or memory than the program itself.

**Cost.** A program that really fails now runs twice before the refresh says so. The failed query stays in the refresh's list. This program still tries its delta rules first, at each refresh.

**Test.** `RefreshTest.aQueryThatContinuesAndFailsIsRunAfresh`.
