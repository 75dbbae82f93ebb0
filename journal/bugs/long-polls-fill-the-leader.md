# One analyst's long polls filled the leader

**How it showed.** An analyst waited for her query on all the connections that 16 nodes gave her. Every other request got "the
leader is overloaded", even the operator's `revoke`.

**Cause.** The leader's 10,000 places for unanswered requests were not shared fairly. With that mended, the leader ran out of heap
instead: the nodes repeated each of the 10,000 calls four times a second, faster than it could answer.

**Fix.** Every call that can wait names its analyst, and `PendingRequests` gives each a fair share. `LeaderClient` sends only
64 of an analyst's polls at a time, and 64 other requests (a status that does not wait is one of those); the rest wait at the node, and get a 503 after 12 seconds. The fuller such a window, the
less often its calls are repeated, so a lost message can cost that analyst four seconds.

**Test.** `LateCopiesTest.oneAnalystsWaitingShutsNobodyElseOut` and `LeaderClientTest`.
