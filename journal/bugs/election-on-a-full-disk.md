# An election on a full disk ended a coordinator, and cost it its log

**How it showed.** The candidate exited with code 70, with its reserve unused. Its `raft-meta` was left empty, so at the next
start it set an intact log aside.

**Cause.** Ratis reports that failure with an unchecked exception, and renames its draft into place even if writing failed. The
reserve was given up only when the log was opened.

**Fix.** The reserve goes as soon as the disk is full, and with no room left the log is closed until there is some. Any exception
from Ratis closes and reopens the log. An empty `raft-meta` is written again from the log's last term: to forget a vote is what
`RestartGuard` allows for. A candidate that has asked nobody for 20 failure timeouts reopens its log too.

**Test.** `LogRecoveryTest.anElectionThatCannotBeWrittenDownIsHeldLater` and `everyCoordinatorHasAnEmptyFile`. Filling a disk
needs a mount, so that was tried only by hand.
