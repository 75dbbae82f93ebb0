# A console's link outlived its five minutes

**How it showed.** The node's clock was put back an hour, and a link was still good after 305 seconds.

**Cause.** `SignInCodes` used the wall clock.

**Fix.** It is given the monotonic clock.

**Test.** `SignInCodesTest` tests the lifetime. No test moves the wall clock.
