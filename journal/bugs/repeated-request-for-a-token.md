# A repeated request for a token outlived a revocation

**Found by** a tester of `abf34d95`.

**How it showed.** A request for a token was repeated with its `request_id` after all of that analyst's tokens had been revoked. It gave a new token, which worked.

**Cause.** Such a request had no receipt, since a copy was thought only to waste a serial number. The command sent no id either.

**Fix.** The receipt holds the token's serial number, and a copy gets that number again, so a revocation covers both. After 30 minutes a copy gets a 410. A request with the same id and another text gets a number of its own, as before.
A copy's `days` count from the copy, so its token may expire up to 30 minutes later.

**Cost.** One receipt for each token.

**Test.** `RevocationTest.aRepeatedRequestGivesATokenThatIsStillRevoked`, which failed without the fix, and `AccessTest.aRequestForATokenThatIsRepeatedAfterARevocationLetsNobodyIn`.
