# A token expires by the clock of the node that is asked

**Open.**

**How it showed.** Found by reading, by the tester of the cluster. A node whose clock is ahead by more than a token has left answers 401, and clients take that as final. So a wrong clock fails a request, against P62.
By reading, a node whose clock is behind also takes an expired token, and makes tokens that end early. Tokens that are made without `--days`, and the operator's, never expire. No answer or data is affected.

**Cause.** A token holds a date, so that any node can check it alone, even with no leader.

**Why it is open.** No fix was tried. The cluster's own clock will not do, since it may leave outages out. Clients could ask the other nodes before they believe the refusal,
but that helps neither one that knows a single address nor other HTTP clients. A whole fix needs the nodes to agree on the date, from most of their clocks.

**Test.** `AuthenticatorTest.aTokenOutlivesAJumpOfItsNodesClock`, which is expected to fail.
