# A node with little memory joined, and answers were deleted

**How it showed.** Four nodes of 1 GB kept 16 answers of large programs. A node of 448M joined, and a minute later three answers were
gone. By reading, running queries could fail too.

**Cause.** The budget for queries follows the smallest live node, and the leader enforced the smaller budget at once.

**Fix.** A node that is new, or has less memory than it had, stays out while its budget would delete an answer or overdraw the
running queries'. Its log and `cluster status` say why. A member that returns unchanged is always let in, and so is a coordinator
that becomes the leader. Either can still shrink the budget to the documented limit.

**Since then.** A member that is away still bounds the budget, and an answer that does not fit is [archived](answers-vanish-early.md), so none is deleted within its week.

**Test.** `StateSizeTest.aNodeTooSmallForTheKeptAnswersStaysOutUntilTheyAreDropped`.
