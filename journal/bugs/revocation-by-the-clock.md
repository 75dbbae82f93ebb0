# `revoke --analyst` missed tokens that were made at a node whose clock was ahead

**How it showed.** In a check on real processes, after one node's clock was moved, 26 of 347 requests with a revoked token were served. Conversely, a revocation at a fast clock refused tokens that were made after it.

**Cause.** A token's serial number was its node's wall clock, and a revocation covered the numbers up to the clock of the node that took it.

**Fix.** The leader gives out the serial numbers, above every one that was given out or revoked, and commits the last. A revocation of an analyst reaches at least that far.
So making a token now needs a leader and a commit, and the log has a new field. The clock remains as a lower bound, since nothing else can stand for tokens that the log does not know.

That still missed a token that 0.1.0 had made at a fast clock. So serial numbers now begin at 10¹⁷, which such a clock would reach in the year 5138. Tokens are two characters longer.

The bug is left for tokens that were made after the backup that the coordinators were restored from. They escape if their numbers are ahead of the clock that revokes them. One token or revocation
at a fast clock is enough to put all later numbers ahead, until the time catches up. The restored log has no record of them, and a wider range would only move the bound. `revoke --token` or new credentials end such a token.

**Test.** `RevocationTest`, of which `aTokenThatARestoreTookFromTheLogIsRevokedThoughAFastClockMadeIt` is expected to fail, and `AccessTest.anAnalystsRevocationCoversAnOlderReleasesTokenFromAFastClock`.

**Fixed since.** Coordinators go on from a backup only through [`accrete recover`](../decisions/init-and-recover.md), whose new secret voids every earlier token. That test moved to `WrongStartTest`, and passes.
