# With one of three coordinators away, a restart of another stalls the cluster

**How it showed.** While one coordinator is lost or paused, a second restarts. Nothing is decided until the first is back, with
any disk, or the operator vouches for the second's. A restart of everything likewise needs all three. Nothing is lost.

**Cause.** A restarted coordinator cannot tell whether its disk is an old one. Let A and B commit a load while C lags, lose A, and
roll B back. B and C then have the very bytes that they would have if the load had never happened and B had only restarted.
Whatever lets them go on in the second case loses the load in the first.

**Fix.** None is possible with three coordinators, if an old disk must never cost data. Making commits wait for all three does not
help, since A and B must be able to stop waiting for C, and B can forget that too. The workers' `last-seen` is written in the
background, so it is no proof either. Nor is
[B's own record](old-coordinators.md), which a restored machine brings back with the folder: it can show that a disk is old, but never that it is not. Five coordinators ride it out, and a lost one is replaced within about ten seconds, which
bounds the exposure.

**Test.** `CoordinatorLimitsTest.twoOfThreeGoOnAfterARestart` is expected to fail.
`BadDiskTest.itElectsNobodyWhileTheOnlyOtherCopyIsAway` is the case that forbids it, and `fourOfFiveGoOnAfterARestart` passes.

**Since then.** Five hosts [get five coordinators](../decisions/growing-coordinators.md) by themselves. On three or four the wait remains, as a limit, and `accrete recover` ends it in place of `trust-this-disk`.
`twoOfThreeWaitAfterARestartUntilTheyAreRecovered` asserts both.
