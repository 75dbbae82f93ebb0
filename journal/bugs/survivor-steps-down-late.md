# `CoordinatorLimitsTest` could fail by chance

**Found by** a run of CI on a busy machine.

**How it showed.** Five seconds after two of three coordinators were stopped, the third still said that it led.

**Cause.** We read it, and did not reproduce it. The two are stopped one after the other, so the third can be elected in between. A leader steps down only after 4.5 s without a majority, which left the test half a second.

**Fix.** The test first waits until the survivor has stepped down. It then waits its five seconds, and checks as before that nobody leads and nothing commits. The product is unchanged.
