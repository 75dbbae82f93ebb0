# On starved processors, a request waits behind another's burst of connections

Found by a developer who ran the reproductions of outages again.

**How it showed.** In the reproduction of [long polls](long-polls-fill-the-leader.md), an analyst opens 680 connections to each of 16 nodes.
With all of them on three cores, another analyst's next request got no answer in 20 s.

**Cause.** The request lay in the system's backlog, which is first come, first served. The event loop that empties it also started a thread for each
connection, and waited for that thread to get a processor. Its own work took up to 2 ms for each connection, in processes that had just started.

**Fix, in part.** `ThreadStarter` starts the threads, for the newest and the oldest connection in turn. On three cores the reproduction then passed
twice in two runs, with little to spare, and the old code failed once more. On two cores three of five requests still fail: a node cannot tell whose a connection is
until it has taken and read it, and all before it.

**A second fix.** `AcceptQueue` empties the backlog, which is cheap, and has the newest and the oldest connections set up in turn.
The same burst was sent to 16 nodes on two cores, and ten seconds later four nodes were asked for `/health` and four for the data sets. These are the seconds of one run of each build:

| | `/health` | the data sets |
| --- | --- | --- |
| before | 31, 23, 17, 18 | 43, 43, 43, 40 |
| after | 0.5, 0.8, 0.5, 1.8 | 33, 21, 18, 18 |

So a connection no longer waits behind the burst. A request that needs the leader is still slow when each node has an eighth of a core, and in another run none was answered in 20 s.
Each analyst's calls to the leader already have a window of their own, and the rest was not traced.

The first version paused for a microsecond between set-ups. Netty skips its poll for a task that falls due just then, so the backlog looked empty, and the test failed 8 times in 60. With no delay it passed 240 times in 240.

**A third attempt, which failed.** On `25967e45` the same burst kept other requests waiting or refused for about 100 s. Of the processor time of the ten busiest kinds of thread, the connections' own threads took 39 s, the JVM's compilers 32, the control threads 20 and the accepting loops 15. The gateways
then heard no leader for 12 s. So each connection beyond an analyst's 64th was given the lowest priority. Those threads' time fell to 12 s, but seven of eight requests got no answer in 45 s, against three of eight, and several threads were reported as stuck.
We infer that a starved thread holds up its whole JVM, at a lock or a safepoint. It was not kept. A lower limit on connections would refuse valid work, and a connection costs most before its owner is known.

**What remains.** A client that connects in the middle of a burst still waits for nearly all of it, since nothing yet tells its connection from the others. `ConnectionBurstTest.norDoThoseThatConnectInTheMiddleOfTheBurst` is expected to fail.
The slow calls to the leader take 16 processes on two cores, and depend on their speed, so no test shows those.

**Cost.** One more thread, up to 512 more connections that hold their first read while they wait, and up to 1,024 more open sockets.

**Test.** `ThreadStarterTest` and `ConnectionBurstTest`.
