# A defect while a refresh was accepted would have ended the leader

**Found by** a new test, which throws from each method that the leader calls for each kind of request.

**Cause.** The attempt took the refresh out of the catalogue again, but not out of the leader's set of unfinished refreshes. The next step looked it up outside any attempt.

**Fix.** Changes of that set are undone with the attempt.

**Test.** `RequestDefectsTest`, which fails if a kind of request has no sample. `PlanningDefectsTest` does the same for each class of the compiler on a real node.
It found one more: the leader measured a compiled program outside any attempt, which it now does inside the query's.

A defect in the code that records a query's failure has [its own entry](defect-while-a-query-fails.md).
