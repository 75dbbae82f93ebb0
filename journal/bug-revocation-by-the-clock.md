# `revoke --analyst` missed tokens that were made at a node whose clock was ahead

**How it showed.** In a check on real processes, after one node's clock was moved, 26 of 347 requests with a revoked token were served. Conversely, a revocation at a fast clock refused tokens that were made after it.

**Cause.** A token's serial number was its node's wall clock, and a revocation covered the numbers up to the clock of the node that took it.

**Fix.** The leader gives out the serial numbers, above every one that was given out or revoked, and commits the last. A revocation of an analyst reaches at least that far.
So making a token now needs a leader and a commit, and the log has a new field. The clock remains as a lower bound, since nothing else can stand for tokens that the log does not know: those of 0.1.0,
and those made after the backup that the coordinators were restored from. If a wrong clock made one of those, only `revoke --token` or new credentials are sure to end it.

**Test.** `RevocationTest`.
