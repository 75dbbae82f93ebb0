# A revoked token could still list queries, and read metrics

**How it showed.** Found by attacking [the leader's check of tokens](bug-revoked-token-at-a-stale-node.md). `GET /api/v1/queries/#`
returned the listing, although the leader was never shown the token. Nor was it for `/metrics`.

**Cause.** The pattern that exempts a query's status took `#` for a query's id, while the routes ignore all that follows a `#`.
The patterns that bound a request's body could be misled in the same way.

**Fix.** An address with `#` is refused. `/metrics` takes the token along when it asks the leader, so a node that has missed a
revocation and reaches no leader tells only its own figures.

**Test.** `HeldUpRequestsTest.anAddressWithAFragmentIsRefused` and `MetricsRouteTest`.
