# A leader that could not read the fence acknowledged changes

Known since [moves](../decisions/moves.md) were designed. An independent review of `7143d708` listed it as a loss.

**How it showed.** With the credentials' file system hung or unmounted, a leader went on acknowledging loads. A move that was recorded meanwhile did not stop it, so two clusters of one identity could both take loads.

**Cause.** Four lookups took "unknown" for "nothing". The fence ignored an error, and counted no moves in a missing folder. The leader gave up waiting after five seconds. A coordinator whose record could not be read started as if it had none.

**Fix.** A change is acknowledged only after the fence has been read, however long that takes. After five seconds the leader refuses every request with the reason, and hands over once, in case only its own machine is affected.
Reads are refused too, because they would show the change. An unreadable record keeps a node from starting. The fence also stops a node whose credentials `recover` has replaced.

A record that cannot be *written* still gives only a warning, since read-only credentials are allowed, and `drop` must work on a full disk. The fence is still read then.

**Cost.** If all coordinators share one file system for the credentials, its outage stops the cluster at the next change to a data set, or the next election. Copies on each machine avoid that.

**Tests.** `WrongStartTest.noChangeIsAcknowledgedWhileTheCredentialsAreUnmounted`, `MovesTest.aNodeThatWasLeftRunningThroughARecoveryStops`, and in `CoordinatorRecordTest`, `recordsThatCannotBeReadKeepTheNodeFromStarting` and
`aFileSystemThatHangsIsReportedAndDoesNotKeepTheNodeFromStopping`, which used to assert that the change went through.
