# A stage was overdue too early, and stopped being so

**How it showed.** By reading [the rule](bug-endless-large-query.md) that lets others run beside a stage of over two hours. A stage that had mostly been suspended counted as overdue, so others spilled beside it for no reason.
And when an overdue stage ended and its query went on to another, the query beside it had to yield, and lost all its work.

**Cause.** Being overdue was judged afresh at each step, from the start of the present stage.

**Fix.** The two hours count from when the stage was last suspended, and a query stays overdue until it ends or yields. Neither is in the log, like all else that the leader knows of a query's space.
A new leader goes by the age of the present stage, which can cost time but no answer.

**Test.** `DiskSharingTest.timeSpentSuspendedDoesNotMakeAStageOverdue` and `aQueryBesideAnOverdueOneKeepsItsWorkWhenThatOnesNextStageBegins`.
