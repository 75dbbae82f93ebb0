# A drop acted again after a pause of half an hour

**How it showed.** A drop lay in the socket of a paused node, and succeeded at another. The data set was loaded again. The node
woke after 33 minutes, and dropped it. A submission that was repeated as late made a second query.

**Cause.** Receipts are kept for 30 minutes, and nothing limited a request's age.

**Fix.** A node does nothing for a client that has closed its connection. For one that has not, `PauseDetector` bounds how long
the request may have lain there, and the leader turns away with a 503 any change whose [ticket](refused-drop-acts-later.md) is
ten minutes old or another leader's. A submission's receipt is kept for as long as its query. After a pause of ten minutes, a node
thus refuses even new changes for two seconds.

**Test.** `LateCopiesTest.aCopyThatOutlivesItsReceiptDoesNothing` and `aSubmissionIsKnownForAsLongAsItsQuery`, and
`PauseDetectorTest`.

**Since then.** Tickets and `PauseDetector` have been replaced by [versions](../decisions/versions.md).
