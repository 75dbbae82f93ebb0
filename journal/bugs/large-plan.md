# One query with a long constant in many rules ended every leader

**How it showed.** 400 rules mentioned one parameter of 500 KB. The query was committed, and each leader then ran out of heap, after restarts too.

**Cause.** The leader measured a plan by encoding all of it, on the control thread. The plan shares one copy of the constant, but its encoding has 400.

**Fix.** The compiler counts each mention of a constant, and refuses over 8 MiB. The leader measures a plan without encoding it, and stops at the limit. That limit is now on the decoded plan, which every node holds: half of the coordinators' room for queries, and at most 128 MiB. A query that is already in the log fails when it is compiled again.

**Test.** `StateSizeTest.aShortProgramThatMultipliesItsTextIsRefused`.
