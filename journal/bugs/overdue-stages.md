# A stage was overdue too early, and stopped being so

**How it showed.** By reading [the rule](endless-large-query.md) that lets others run beside a stage of over two hours. A stage that had mostly been suspended counted as overdue, so others spilled beside it for no reason.
And when an overdue stage ended and its query went on to another, the query beside it had to yield, and lost all its work.

**Cause.** Being overdue was judged afresh at each step, from the start of the present stage.

**Fix.** The two hours count from when the stage was last suspended, and a query stays overdue until it ends or yields. Neither is in the log, like all else that the leader knows of a query's space.
A new leader goes by how long each of the query's stages has taken, suspended or not. (At first it looked only at the present stage, so the loss of a leader made the other query start again.)
If it takes a query for overdue too early, others spill beside it, which costs time but no work.

**Test.** `DiskSharingTest.timeSpentSuspendedDoesNotMakeAStageOverdue`, `aQueryBesideAnOverdueOneKeepsItsWorkWhenThatOnesNextStageBegins` and `aQueryBesideAnOverdueOneKeepsItsWorkUnderANewLeader`.
