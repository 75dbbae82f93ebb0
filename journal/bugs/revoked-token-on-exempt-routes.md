# A revoked token could still list queries, and read metrics

**How it showed.** Found by attacking [the leader's check of tokens](revoked-token-at-a-stale-node.md). `GET /api/v1/queries/#`
returned the listing, although the leader was never shown the token. Nor was it for `/metrics`.

**Cause.** The pattern that exempts a query's status took `#` for a query's id, while the routes ignore all that follows a `#`.
The patterns that bound a request's body could be misled in the same way.

**Fix.** An address with `#` is refused. `/metrics` takes the token along when it asks the leader, so a node that has missed a
revocation and reaches no leader tells only its own figures.

**Why those figures break no promise.** 0.1.0's guide says that "a node that is cut off from the leader learns of a revocation when it is back" (P81), and that such a node answers a scrape, with `accrete_cluster_answers` at 0, for
operators to alert on. It cannot tell a token whose revocation it missed from a sound one, so refusing would silence that alert. Forged and expired tokens, and revocations that it has seen, are still refused (P79).

**Test.** `HeldUpRequestsTest.anAddressWithAFragmentIsRefused` and `MetricsRouteTest`.
