# After a move, a drain by name returned at once

Found by an independent review of `7143d708`.

**How it showed.** `cluster drain NAME` said that a node could be stopped while it still had partitions and a vote.

**Cause.** The server takes a node's name or its address. The command looked for it among the addresses only, and took "not found" for "holds nothing".

**Fix.** The command waits for every node that has that name or address.

**Test.** `MoveTest.dataTokensAndRunningQueriesOutliveTwoMoves`.
