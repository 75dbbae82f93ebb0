# Coordinators on wrong folders told a revoked token the status

**How it showed.** A cluster that had been founded on empty folders refused its clients, but answered `GET cluster` to a token that the real cluster had revoked.

**Cause.** The status was exempt from that refusal for everybody, and the wrong log knew of no revocation.

**Fix.** Only the operator is exempt. An analyst gets the 503, which names the node that objects.

**Test.** `WrongFolderTest.noAnalystIsLetInByALogThatMayLackARevocation`.
