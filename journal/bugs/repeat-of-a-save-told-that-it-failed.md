# A repeat of a save that had acted was told that it had failed

**Found by** a tester of abf34d95, four times in a record of clients' requests.

**How it showed.** A submission acted, and its query and its input were dropped. A repeat got a 400 or a 404, which say that no copy has acted, in place of a 410.

**Cause.** A node that cannot compile a program asks the leader whether another copy was accepted. It passed on that query, but replaced any final refusal of the leader's with its own.

**Fix.** The node's own error stands only if the leader's answer is of the same kind.

**Test.** `HeldUpRequestsTest.aSaveThatHasActedIsNotSaidToHaveFailedOnceItsProgramCannotCompile`.
