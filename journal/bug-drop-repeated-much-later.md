# A drop that was sent again after half an hour deleted a later load

**How it showed.** A drop with a `request_id` was answered, and the data set was loaded again. Over 30 minutes later the same drop
arrived on a new connection, and acted. A proxy can do that, and so can a client whose laptop slept before it heard the answer.

**Cause.** Every receipt went after 30 minutes. [Tickets](bug-request-outlives-its-receipt.md) date a copy that a node has held, but not
one that has only just reached it.

**Fix.** The receipts of drops, refused ones too, now stay for as long as they fit in 1 MiB, which is about 4,000 drops, or
fewer refusals, which keep their messages. Those who have most lose their oldest first, so nobody can push another analyst's ids below an equal share. That room comes out of the
existing budgets, and no format has changed. A script that gives every drop the same id, against the API's rule, now has only its first obeyed.

The bug is left for a copy that is overtaken by thousands of drops. A random id has no date, so only a record of every id could tell such a copy from
a new request, and the coordinators' memory is bounded. Ids that the cluster issues would do, but scripts that draw their own would all be refused.

**Test.** `LateCopiesTest.aDropThatIsSentAgainHoursLaterDoesNothing` and `norDoOthersDropsPushItsIdOut`. `norDoItsAnalystsOwn` is expected to fail.
