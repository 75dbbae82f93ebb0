# Answers vanished within their week

An independent review of `7143d708` listed this as a loss, from the entries on [upgrades](upgrade-deletes-answers.md) and [small nodes](small-node-deletes-answers.md). **It is fixed in part.**

**How it showed.** An answer could be deleted a minute after its query had ended, however long it had taken, and before its owner knew of it. An upgrade, the return of a small node, or enough further queries did that.

**Cause.** The coordinators' heap bounds the records of queries, and the leader enforced that bound by deleting any ended query. The bound also grew while the smallest node was down.

**Fix.** An answer can now go early only if it took under ten seconds, and its owner was told over a minute ago that it is complete (`AnswerRetention`). Answers of earlier releases have no record of being reported, so an upgrade deletes none.
Where the other answers fill an analyst's share, that analyst's new queries are refused, with the remedy. The bound follows the smallest member until it is drained, so no return shrinks it.

At first a status that was asked for in nobody's name counted as the owner's. A tester showed that another analyst's look at a profile then cost an answer.

**What stays open.** A cheap answer that its owner has seen still goes when there are too many, or when every node's `--memory` is lowered.
Refusing there too was weighed and not built. Forty clients get over 120 answers a second, and a week of those is 70 million records, so a loop over haloes would lock its analyst out for a week within minutes.
Keeping them takes records of ended queries on disk, outside the replicated state, which is the fix left to try.

**Cost.** An analyst with very many costly or uncollected answers must drop some. A small node that is lost for good limits the records until it is drained.

**Tests.** `CatalogueGcTest.noAnswerGoesEarlyUntilAMinuteAfterItsOwnerHasHeardOfIt`, and in `StateSizeTest`, `unseenOrCostlyAnswersAreKeptAndFurtherQueriesAreRefused` and `theBudgetDoesNotGrowWhileTheSmallestMemberIsAway`.
`CatalogueGcTest.cheapAnswersThatWereSeenAreKeptForAWeekToo` is expected to fail.
