# A token expires by the clock of the node that is asked

**How it showed.** Found by reading, by the tester of the cluster. A node whose clock is ahead by more than a token has left answers 401, and clients take that as final. So a wrong clock fails a request, against P62.
By reading, a node whose clock is behind also takes an expired token, and makes tokens that end early. Tokens that are made without `--days`, and the operator's, never expire. No answer or data is affected.

**Cause.** A token holds a date, so that any node can check it alone, even with no leader.

**Fix.** The leader, which already checks each request's token for revocation, now judges its expiry too, by the median of the wall clocks of up to five hosts (`AgreedDate`).
It reads them every ten seconds while such tokens are in use, and at no other time. New tokens are dated in the same way. A node whose own clock calls a token expired asks the leader before it reads the body.

Two other ways were weighed on paper. The cluster's own clock may leave outages out. Counting the date on from a node's start would have a node that started with a wrong date, or a laptop that slept, take expired tokens for good.

**The cost, and what remains.** While the leader's clock disagrees with the others, a request may wait for their readings, or for a second if one is silent.
If half of the clocks are wrong, nothing shows which are right. Of two clocks, the later counts.

**Test.** `TokenLifeTest.aTokenExpiresOnTimeThoughOneClockJumps`, and `AuthenticatorTest.aTokenOutlivesAJumpOfItsNodesClock`. `aTokenOutlivesAJumpOfHalfTheClocks` is expected to fail.
