# A drop that was sent again after half an hour deleted a later load

**How it showed.** A drop with a `request_id` was answered, and the data set was loaded again. Over 30 minutes later the same drop
arrived on a new connection, and acted. A proxy can do that, and so can a client whose laptop slept before it heard the answer.

**Cause.** Every receipt went after 30 minutes. [Tickets](request-outlives-its-receipt.md) date a copy that a node has held, but not
one that has only just reached it.

**Fix.** The receipts of drops, refused ones too, now stay for as long as they fit in 1 MiB, which is about 4,000 drops, or
fewer refusals, which keep their messages. Those who have most lose their oldest first, so nobody can push another analyst's ids below an equal share. That room comes out of the
existing budgets, and no format has changed. A script that gives every drop the same id, against the API's rule, now has only its first obeyed.

That left a copy that thousands of drops overtake. It also left a relative that needs far less: a submission with `replace`, sent again after 30 minutes
and the deletion of its query, ran again and overwrote whatever had been saved since.

**Second fix.** `POST /request-ids` issues an id that holds the cluster's time, and the command and Python use one for each drop and replacement. The console does neither.
Any receipt for that id is younger than its date, and stays for 30 minutes. So the leader obeys a dated id that has no receipt only within 30 minutes of the date.
Later it answers 503, because a copy may have acted. The date is committed before it is given out, so no later leader's clock is behind it, and no client's clock is involved.
The cost is one more request and one more commit for each drop or replacement, and one more message in the nodes' protocol. Nothing stored has changed.
A request that cannot reach a leader within 30 minutes of its date is also refused with a 503 however often it is repeated, and needs a new id.
A drop that names the tables it saw was weighed too, but an append in between would fail a valid drop, and replacements would need a rule of their own.

On three processes, two replacements were sent again after 31 minutes and a change of leader. Python's got a 503, and one with an id of its own overwrote the newer relation.

The bug is left for a client that draws its own id. A random id has no date, so only a record of every id could tell a late copy from
a new request, and the coordinators' memory is bounded. Refusing such ids would break the promise that a client may draw its own, for which the API has always named 30 minutes.

**Test.** In `LateCopiesTest`: `aDropThatIsSentAgainHoursLaterDoesNothing`, `norDoOthersDropsPushItsIdOut`, and `aDropWithADatedIdActsOnceThoughItsReceiptHasGone`, `soDoesAReplacementWhoseQueryHasBeenDeleted` and `anIdsDateIsCommittedBeforeItIsGivenOut`.
`norDoItsAnalystsOwn` and `andOneWhoseClientDrewItsId` are expected to fail. For the clients: `HedgedCallTest.dropsUnderIdsThatTheClusterIssued`, `QueryOptionsTest`, and Python's `test_what_destroys_data_has_an_id_that_the_cluster_dated`.

**Since then.** Dated ids and the old receipts have been replaced by [versions](../decisions/versions.md), which mend this for every client. `LateCopiesTest.noChangeActsAgainAfterADayAndThousandsOfDropsAndANewLeader` has taken the place of the tests named above.
