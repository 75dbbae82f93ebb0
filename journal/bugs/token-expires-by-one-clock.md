# A token expires by the clock of the node that is asked

**Open.**

**How it showed.** Found by reading, by the tester of the cluster. A node whose clock is ahead by more than a token has left answers 401, and clients take that as final. So a wrong clock fails a request, against P62.
By reading, a node whose clock is behind also takes an expired token, and makes tokens that end early. Tokens that are made without `--days`, and the operator's, never expire. No answer or data is affected.

**Cause.** A token holds a date, so that any node can check it alone, even with no leader.

**Why it is open.** No fix was tried. The cluster's own clock will not do, since it may leave outages out. Clients could ask the other nodes before they believe the refusal,
but that helps neither one that knows a single address nor other HTTP clients. A whole fix needs the nodes to agree on the date, from most of their clocks.

Two ways were since weighed on paper. Counting the date on from the node's start by its monotonic clock would pass the test, but a node that started with a wrong
date, or a laptop that slept, would then take expired tokens for good. The leader already checks each analyst's request, and `ClusterClock` already hears other nodes' clocks,
so it could judge expiry by their median. It hears them only when it probes, so it would first have to ask them regularly.

**Test.** `AuthenticatorTest.aTokenOutlivesAJumpOfItsNodesClock`, which is expected to fail.
