# A preview showed stale rows as if they were current

**Found by** a tester of 7143d708.

**How it showed.** `preview` printed a saved relation that every query refused as stale, and said nothing.

**Cause.** It reads the rows where they lie, and never asked.

**Fix.** The command and Python say that the relation is stale, and why. They still show it, since that is how one looks at old rows. Python makes one more request.

**Tests.** `test_a_preview_says_that_its_rows_are_stale` and `DailyLoopTest.aRelationsNameInTheShellGivesWhatAQuestionWould`.
