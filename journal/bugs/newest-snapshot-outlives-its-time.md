# The newest snapshot could be read after its two minutes

**How it showed.** Of sixteen snapshots of a running query, fifteen were not found after two minutes. The newest could still be
read after four, through the node that had read it before. The promise is that snapshots are then deleted.

**Cause.** The leader forgets the snapshot on time, but `ResultCache` kept its list of parts for good. Those parts stay until the next snapshot or the query's end, since they are what
the next must not fall behind (promise 5).

**Fix.** A node that serves a snapshot's page asks the leader whether it still exists, if it has not asked for five seconds. So the snapshot is gone at every node within five seconds
of the leader's sweep. The parts remain only as the running query's state. If the leader does not answer within a second the page is [still served to the operator](expired-snapshot-and-silent-leader.md), so that an election makes no snapshot unavailable.
The cost is that question, and that a slow reader of the newest snapshot is now cut off like that of any other.

**Test.** `ResultCacheTest`.
