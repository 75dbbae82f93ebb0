# A console's link outlived its five minutes

**How it showed.** The node's clock was put back an hour, and a link was still good after 305 seconds.

**Cause.** `SignInCodes` used the wall clock.

**Fix.** It is given the monotonic clock.

**Test.** `AuthenticatorTest.aLinkLastsFiveMinutesWhateverTheWallClockSays`, which fails if the codes are given the wall clock.
