# A merge that had lost a part replaced whole segments

**Found by** a tester of `abf34d95`. It was a regression of [the fix for lost answers](lost-answer-holds-up-a-drain.md).

**How it showed.** Two of four hosts were killed while a relation was being merged. The survivors had every row in the old segments. The leader took the merged table although a part of it was lost, and the old segments were deleted.

**Cause.** A merge is accepted once no partition is under-replicated, and that count had come to leave lost parts out. The merge was given up only if the leader looked between the first report of the loss and the last.

**Fix.** The result itself must have its copies, and no part that any node calls lost.

**The same mistake elsewhere.** [The drain](drain-gives-up-the-last-copy.md) had it too, and one line of the status left a loss out. We read the count's other users. They start a merge, a repartitioning or a move, or drop a cold replica from the placement.
None of those deletes a file, since a spare copy goes only when its holders each confirm that very part. The count's old meaning was not restored, because one lost answer would again stop all of them.

**Test.** `RewritingTest.aMergeThatHasLostAPartReplacesNothing`.
