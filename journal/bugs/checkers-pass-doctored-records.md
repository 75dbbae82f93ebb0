# Nine doctored records passed every outside checker

**How it showed.** Records were written by hand in which a crash cost an hour, a query was queued for ten hours on an idle cluster, a query of 90 minutes
was done twice, every stage was sealed again, a snapshot was larger than the answer, input was lost after a full disk, a reply held a
`NullPointerException`, a paused leader died, or nothing happened at all. All 21 checkers accepted each of them.

**Cause.** A run that the same crash had held up counted as fault-free. Time in the queue was never counted. An outage excused all earlier work. A status lists
every attempt, so its count of sealed stages never falls. Snapshots were compared only with later reads. The word "disk" was enough for a full disk's excuse. Only
requests that the client gave up on were looked at. A fault ended the processes of all its victims or of none. No checker asked for evidence.

**Fix.** Each of those is closed: see `FaultFreeRuns`, `RecoveryTimes.queued`, `QueriesNeverRestart` and `SomethingWasChecked`. Without a fault-free run of the same
query, a restart is seen only if a recovery reports it, or as time.

**Test.** `CheckersTest` has the nine records. Two of its older cases became stricter with the checkers: an outage no longer excuses the query's age, and a failure must say that
the disks are full.
