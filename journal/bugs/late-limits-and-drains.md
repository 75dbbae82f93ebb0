# Late copies of `limits`, `revoke` and `drain` acted again

**How it showed.** A paused node woke, and put back an old ceiling on time, revoked a token that had been made since, and drained
a node whose drain had been undone.

**Cause.** These requests had no ids, so the leader took each copy for a new order.

**Fix.** Every change takes a `request_id`, and goes through [the ledger](refused-drop-acts-later.md). The command, Python and
the console give one to each change, also to commits, aborts, cancellations and deletions of queries.

**Test.** `LateCopiesTest.aCopyDoesNotPutBackALimitOrADrain` and `aRefusedCommitStaysRefusedAndANewOneSucceeds`.
