# The status calls intact answers lost

**Found by** an independent review of 7143d708. It is open, and no fix has been tried.

**How it shows.** After two disks were lost, the status told the operator to delete 37 intact answers beside three lost ones.

**Cause.** Small answers share a table, and nodes report what is lost by table. A fix must also take a lost file out of its table once its answers are deleted.

**Test.** `SmallQueriesTest.onlyTheAnswerWhoseFileIsLostIsCalledLost`, which is expected to fail.
