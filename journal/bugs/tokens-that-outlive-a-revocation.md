# A cut-off node gave metrics to a revoked token, and the operator's could not be revoked

**Found by** an independent review of 7143d708, in the manual, which stated both as limits.

**Cause.** `/metrics` must answer without a leader, or Prometheus could not report a lost quorum, and only the leader knows the latest revocations.
The operator's token was a fixed function of the secret, and exempt from every check.

**Fix.** Without the leader's word, `/metrics` has only the gauges that say which nodes answer. Anybody can learn that from `/health`.
`accrete token operator` makes another operator's token, which can revoke the old one. No token can revoke itself or all of the operator's, so one always remains.
The first token's serial number follows from the secret, since revocations outlast `recover` and would otherwise reach the new token.

**The cost.** A node without a leader reports nothing of its memory or threads. The leader now admits the operator's reads too, which adds a round trip to each page, as it always did for analysts.

**Test.** `MetricsRouteTest.aNodeThatCannotHaveTheTokenCheckedSaysOnlyThat`, `AccessTest.theOperatorsTokenCanBeChanged` and `TokenLifeTest.anOperatorsTokenCanBeRevoked`.
