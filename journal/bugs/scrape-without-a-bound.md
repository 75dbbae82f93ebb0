# A scrape could wait for a leader without a bound

**Found by** a developer who restored [the promise that `/metrics` takes 12 seconds at most](../decisions/weakened-promises.md), by reading.

**Cause.** A request is given up after 12 seconds of silence, but a leader that is not ready yet answers "working", which starts that time again. A scrape also asks two questions, each with its own 12 seconds. Prometheus gives up after ten by default, and so never saw `accrete_cluster_answers 0`.

**Fix.** Both questions share one deadline of nine seconds.

**Test.** `MetricsRouteTest.aLeaderThatNeverAnswersIsNotWaitedFor`.
