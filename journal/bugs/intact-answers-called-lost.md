# The status called intact answers lost

**Found by** an independent review of 7143d708.

**How it showed.** After two disks were lost, the status told the operator to delete 37 intact answers beside three lost ones.

**Cause.** Small answers share a table, and nodes reported what was lost by table.

**Fix.** Nodes name the lost parts. A shared table also loses each file with the last answer in it, so deleting the lost answers ends the fault.

**Test.** `SmallQueriesTest.onlyTheAnswerWhoseFileIsLostIsCalledLost`.
