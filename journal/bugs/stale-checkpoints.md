# After a restore, a query took another query's checkpoints

**How it showed.** The coordinator was restored from a backup while a long query ran. A new query's stage got the old stage's id, and after one crash it was reported complete with rows of the old query, and without some of its own.

**Cause.** A checkpoint stream was named by stage, partition and number alone, and a restored log issues the same stage ids again.

**Fix.** A stage records the random id of the term in which it began, and that is part of its streams' names. Before the engine hears of a stage, streams of its id and another term are deleted. It costs one field in the log.

The reproduction counts to four million, one fact at a time, and so waits for the network at every other fact. That takes about 100 µs a fact on two idle nodes, before and
after these fixes (medians of 40 and 37 s for 400,000), and 500 µs on a busy machine. It builds no index.

**Test.** `DiskCheckpointsTest.aStageNeverFindsTheStreamsOfAnotherThatHadItsId`.
