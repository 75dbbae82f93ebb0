# A refused drop deleted a later load

**How it showed.** A script dropped a data set "if it is there", and then loaded it. The drop met a paused node, was repeated at
another, and got 404. The first node woke and dropped the new data. A refused commit could likewise succeed later, and a
submission that had taken effect could get a final 404 once its data set was gone.

**Cause.** Only successes had receipts, and a node refused submissions by itself. A node also acted on a request whose client had
gone.

**Fix.** `RequestLedger` runs every change. Copies of a request take turns, and a refusal is committed as a receipt too, also one
that a node made while compiling. A request with no id is known by a digest of its text. The node gets a *ticket* with the
leader's time, then checks that the client is still connected, and the leader turns the copy away if the same text has been
answered since the ticket. A request that may have lain through a pause, or on a kept connection, has its ticket dated back.
A drop, a replacement, a drain or a limit is also turned away if its subject has changed since the ticket, since its client may have given
up and started afresh. Each
change costs one more round trip to the leader, and each refusal a commit. A change of leader between the two trips gives a 503,
and so may two changes of one thing at once.

**Test.** `LateCopiesTest`, `HeldUpRequestsTest` and `BlockingRequestReaderTest`.

**Since then.** Tickets have been replaced by [versions](../decisions/versions.md). Receipts of refusals remain.
