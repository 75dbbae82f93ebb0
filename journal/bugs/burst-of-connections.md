# On starved processors, a request waits behind another's burst of connections

Found by a developer who ran the reproductions of outages again.

**How it showed.** In the reproduction of [long polls](long-polls-fill-the-leader.md), an analyst opens 680 connections to each of 16 nodes.
With all of them on three cores, another analyst's next request got no answer in 20 s.

**Cause.** The request lay in the system's backlog, which is first come, first served. The event loop that empties it also started a thread for each
connection, and waited for that thread to get a processor. Its own work took up to 2 ms for each connection, in processes that had just started.

**Fix, in part.** `ThreadStarter` starts the threads, for the newest and the oldest connection in turn. On three cores the reproduction then passed
twice in two runs, with little to spare, and the old code failed once more. On two cores three of five requests still fail: a node cannot tell whose a connection is
until it has taken and read it, and all before it.

**Cost.** One more thread, and up to 512 more connections that hold their first read while they wait.

**Test.** `ThreadStarterTest`. For what is open, `ConnectionBurstTest` is expected to fail.
