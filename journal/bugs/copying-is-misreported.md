# `lost_seconds` understated what copying for new backups costs

**Who found it.** An independent review of `7143d708`, with seed 10 of the drill `HOST_LOST_IN_COMPONENTS_AND_ALL_IS_REPORTED`. Seeds 3 and 6 failed on later commits.

**How it showed.** A crash in a flood cost 35.5 s by the client's clock, and the query reported 33.4.

**Cause.** After a crash, owners write whole checkpoints for their new backups. The report charged the share of time that this took from the average busy worker. But only some workers copy, and a stage waits for its slowest.

**Fix.** The worker that loses most counts. The report now errs on the high side: by 4 to 16 s on seeds 1 to 14.

**Still open.** If a node is added or drained before the cluster has come to rest, that copying is charged to the crash too. One stream of checkpoints serves both purposes, and to leave it out would understate the crash. No fix was built.

**Test.** Seeds 6 and 10 of that drill in `DrillsTest`. What is open has no test: one that added a node just after a short recovery did not show it.
