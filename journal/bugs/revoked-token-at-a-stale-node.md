# A revoked token worked at a node that had been away

**How it showed.** A token was revoked while a node was paused. A drop that was then sent to that node with the token took effect.
A node that was cut off also went on serving pages of answers.

**Cause.** Each node checked tokens only against its own copy of the revocations.

**Fix.** The leader checks the token of each analyst's request before the node begins on it (`Admission`), and again when a change
takes effect. That costs a round trip to the leader for every request but a query's status, which goes there anyway. A node that
reaches no leader now serves analysts nothing but `/metrics`, which must show an outage, and so is then checked against the
node's own copy. The operator's token is not a case of this bug: it follows from the cluster's secret, and the guide says how to
replace both. That was tried: afterwards the old token got a 401, and the data was still there. A revocation could not do
this, since whoever had stolen the token could as well revoke its successor.

**Test.** `LateCopiesTest.aTokenThatIsRevokedOnTheWayDoesNothing`.
