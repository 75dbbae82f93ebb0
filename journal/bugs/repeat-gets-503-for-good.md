# A repeated submission of a dropped query got a 503 for good

**Found by** a tester of 5ef20a8a, whose five clients each repeated a submission for over five minutes, as the manual tells them to after a 503.

**Cause.** The request had acted, and its query had been dropped. A final refusal would have said that it had not acted, so the leader chose the one status that promises nothing. The commit and the blocks of a forgotten load were answered likewise.

**Fix.** These get a 410, `gone`, which is final and does not deny that the request acted. So does a repeated refresh whose report has gone, which got a 404.

**Test.** In `LateCopiesTest`: `norIsASubmissionWhoseQueryHasJustBeenDeleted`, `aCommitThatSucceededIsNeverSaidToHaveFailed` and `aBlockWhoseTableHasGoneIsNotSaidToHaveFailed`.
