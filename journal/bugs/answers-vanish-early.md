# Answers vanished within their week

An independent review of `7143d708` listed this as a loss, from the entries on [upgrades](upgrade-deletes-answers.md) and [small nodes](small-node-deletes-answers.md). **It is fixed.**

**How it showed.** An answer could be deleted a minute after its query had ended, however long it had taken, and before its owner knew of it. An upgrade, the return of a small node, or enough further queries did that.

**Cause.** The coordinators' heap bounds the records of queries, and the leader enforced that bound by deleting any ended query. The bound also grew while the smallest node was down.

**The first fix.** An answer could then go early only if it took under ten seconds, and its owner was told over a minute ago that it is complete (`AnswerRetention`). Answers of earlier releases have no record of being reported, so an upgrade deletes none.
Where the other answers fill an analyst's share, that analyst's new queries are refused, with the remedy. The bound follows the smallest member until it is drained, so no return shrinks it.

At first a status that was asked for in nobody's name counted as the owner's. A tester showed that another analyst's look at a profile then cost an answer.

That still deleted cheap answers. Refusing there too was weighed and not built: forty clients get over 120 answers a second, so a loop over haloes would lock its analyst out within minutes.

**Fix.** What was deleted is now archived. `ArchiveWriter` packs the records of up to 1,024 queries into one replicated file, together with their small answers, since a loop would otherwise leave a file for each.
The catalogue keeps eight bytes for each query: its id, and a hash of its request's id, so that a late repeat still finds it. `ArchiveReader` shows a query's entries to the ordinary code for as long as one request takes.
A node that has cached where an answer lay asks again when that file has gone. At first it did so only after a 503, and a run on real processes got a 404 (`ResultCacheTest`).
A tester also found that the status did not name the answers of a lost archive, which it now does.

**Cost.** Archived queries are not listed. They take disk for a week, and the first request for one reads its whole file. An analyst with very many costly or uncollected answers must drop some.
By the sizes of the entries, so must one with three million small answers on nodes of 1200M, or with some ten thousand outputs of queries that were not small, whose tables stay in the catalogue. A small node that is lost for good limits the records until it is drained.

**Tests.** `CatalogueGcTest.noAnswerIsArchivedUntilAMinuteAfterItsOwnerHasHeardOfIt`, and in `StateSizeTest`, `unseenOrCostlyAnswersAreKeptAndFurtherQueriesAreRefused` and `theBudgetDoesNotGrowWhileTheSmallestMemberIsAway`.
`CatalogueGcTest.cheapAnswersThatWereSeenAreKeptForAWeekToo` was the expected failure. `ArchiveTest` reads 1,300 answers back under a new leader.
