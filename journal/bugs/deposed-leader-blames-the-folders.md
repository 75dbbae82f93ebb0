# A deposed leader said that the coordinators were on old folders

**Who found it.** A developer, in the trace of seed 23 of `REPEATED_PAUSES`.

**How it showed.** A paused leader was replaced. It and its successor then logged that the coordinators had been started on old folders, which sends an operator to `recover` a healthy cluster.

**Cause.** The old leader had the successor's state from the tree, while its own log was still behind and its consensus still said that it led. A coordinator on an old folder looks the same.

**Fix.** It still does not lead, but it gives that reason only once a quorum has confirmed that its log is up to date.
That was not enough at first. A later change of timing made the test fail: the log had caught up, and the successor had then decided more. Only a position that was seen before the confirmation now counts.

**Test.** `PausingNodeTest.aDeposedLeaderDoesNotSayThatTheCoordinatorsAreOnOldFolders`.
