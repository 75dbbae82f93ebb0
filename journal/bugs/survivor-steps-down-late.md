# `CoordinatorLimitsTest` could fail by chance

**Found by** a run of CI on a busy machine.

**How it showed.** Five seconds after two of three coordinators were stopped, the third still said that it led.

**Cause.** We read it, and did not reproduce it. The two are stopped one after the other, so the third can be elected in between. A leader steps down only after 4.5 s without a majority, which left the test half a second.

**Fix.** The test stops the leader last, after the survivor has handed over the lead if it had it. Its five seconds and its assertions stand, and the product is unchanged.
We first let it wait for the survivor to step down, but the second reader noted that this raised the limit from 5 to 90 seconds.
