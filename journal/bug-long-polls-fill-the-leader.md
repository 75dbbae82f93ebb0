# One analyst's long polls filled the leader

**How it showed.** An analyst waited for her query on all the connections that 16 nodes gave her. Every other request got "the
leader is overloaded", even the operator's `revoke`.

**Cause.** The leader's 10,000 places for unanswered requests were not shared fairly.

**Fix.** Every call that can wait names its analyst, and `PendingRequests` gives each a fair share.

**Test.** `LateCopiesTest.oneAnalystsWaitingShutsNobodyElseOut`.
