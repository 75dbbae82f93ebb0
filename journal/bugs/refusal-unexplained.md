# Only the elected coordinator explained a refusal of old folders

**How it showed.** Three coordinators on old folders all answered 503, but two of them gave no reason.

**Cause.** Only the one that is elected compares its log with its record. It then declines to lead, so nobody answered the others' requests to join.

**Fix.** It answers each such request with its reason, which that node logs and gives to its clients. It costs nothing.

**Test.** `WrongStartTest.threeOnOldFoldersWaitForTheRightOnes` now requires the reason from every node.
