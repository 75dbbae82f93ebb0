# A load that had lost its client and a block held up every move

**Found by** a tester of `d16884d6`.

**How it showed.** The command of a load was killed while its rows were being sorted, and one node lost its disk. No partition moved, no drain ended, and the cluster could stay degraded, with no warning. Only the load's expiry would have ended that, after 15 minutes.

**Cause.** Such a block has one copy, and only the client can make it again. Its owner counted it as a copy that had yet to be made. The sorting stage also waited for it, so it took no checkpoint, and handovers wait for one.

**Fix.** A lost part of a staged table no longer counts as under-replicated, as [a lost answer](lost-answer-holds-up-a-drain.md) does not. If a load lacks a block and its client has been silent for a minute, the leader ends the sorting and keeps the load.
The client's next `close` or `commit` begins the sorting again. In the tester's case the partitions now move a minute after the client's end, and the drain returns. On four real nodes, a client that was paused for that minute then finished its load, and a query over it had the right digest.

**Weighed and not built.** Giving such a load up after a minute would break the promise to keep an idle one for 15. Handing over without checkpoints would cost a client that is still there all of its sorting.

**What remains.** A load whose client cannot repeat its blocks keeps two copies of each. If both are gone and so is the client, as after a `recover` from a log that ends during that load, its stage still waits until the load expires.
Such a load with no query is taken to need none, so ending the query could commit it without the rows that a replacement keeps. That needs a stored mark, and was not built.

**Cost.** A client that is silent for a minute while a block is lost has its rows sorted from the start.

**Test.** `LoadingTest.aLoadThatHasLostABlockAndItsClientRunsNoStageUntilTheClientReturns` and `StagedPartsTest.oneThatIsLostLeavesNothingToRepair`, which both failed without the fix. `LoadingTest.norDoesOneWhoseBlocksCannotBeMadeAgain` is expected to fail.
