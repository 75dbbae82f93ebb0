# An inbox that overflowed to a slow disk could hold up heartbeats

**How it showed.** By reading. Rows that find no room on the heap go to memory that can spill, so adding or freeing them may wait for the disk.

**Cause.** Three threads that must never wait could do that. The control thread delivered early frames, and freed an old epoch's inboxes, while it held the engine's lock,
which the thread that reads heartbeats takes too. And a connection's first frames were delivered by the thread that takes all new connections and serves clients.

**Fix.** A worker delivers early facts, a disk thread frees what overflowed, and facts are only ever delivered by the threads for bulk traffic. Those threads still wait for the disk, on purpose.
The heap's share is full by then, so the only other way is to drop rows, and the recovery would send them again. Their other connections wait too, but carry no heartbeat, wave or vote.

**Test.** `WaitingThreadsTest.earlyFramesDoNotSpillUnderTheEnginesLock` and `anOldEpochsSpilledRowsAreNotFreedUnderTheEnginesLock`, and `TcpTransportTest.factsNeverHoldUpTheThreadThatTakesConnections`.
