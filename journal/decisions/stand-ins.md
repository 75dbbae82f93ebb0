# Copies do not wait for the slowest

## The problem
On 200 machines, most copied an answer for 4 s, and all then waited 15 s for the slowest. The third copy began only after that, and had a tail of its own. Lineage waited 41 s for it.
At any time about twelve machines got under half of their processor time, and the slowest a quarter. The aim is 1.5 times the bytes' time, from the fixpoint to the last copy.

## What was built
1. **A large answer is marked before it is sealed** (`CopyPolicy`), so its cold replicas fetch each part as soon as it exists, and not at repair's pace.
2. **Silence is not loss.** A source says whether it still has chunks to send, and only then is it asked again. Sources share the window equally (`SourceShares`), and a download moves to a holder that answers twice as fast (`SourceDelays`).
3. **A part of over 8 MB leaves its publisher once.** The first node to store it is named in the offers to the others.
4. **A replica that lags gets a stand-in** (`LagDetector`, `StandInChooser`), on another host and in the replica's rack or an unused one. The replica is *excused*: it pauses until the commit, and then fetches at 4 MB/s for as long as it has other work. The owner never has a stand-in, since the next query would wait for it.
5. **A node that two publishers have excused tells the others** (`OwnSlowness`), who replace it at once.

## Why no promise is weaker
- The leader counts a stand-in only by its own report, of the current version, and by the same hosts and racks as the replicas (`ReplicaTracker`). One stand-in never counts for two replicas, and one that is being drained counts for none.
- **The durable record is the synced file,** whose name spells out the part. It is a spare copy like those that a move leaves: `ReplicaSearch` finds it, and `ReplicaGc` deletes it only when every replica confirms its own. A stand-in that restarts keeps the file, and stops reporting it, so the leader only waits longer.
  We weighed an entry in the catalogue. It would cost a commit before each stand-in could start, and a second rule for deleting, and nothing would read it that does not ask the disks anyway.
- The status counts only replicas. So the cluster is degraded, and no drain ends, until every part is home.
