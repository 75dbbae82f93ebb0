# Copies do not wait for the slowest

**Overtaken in part.** Two later entries change [when a stand-in is chosen](staging-and-last-copies.md), and [how its copy goes home](loads-on-200-machines.md).

## The problem
On 200 machines, most copied an answer for 4 s, and all then waited 15 s for the slowest. The third copy began only after that, and had a tail of its own. Lineage waited 41 s for it.
At any time about twelve machines got under half of their processor time, and the slowest a quarter. The aim is 1.5 times the bytes' time, from the fixpoint to the last copy.

## What was built
1. **A large answer is marked before it is sealed** (`CopyPolicy`), so its cold replicas fetch each part as soon as it exists, and not at repair's pace.
   Saves were first left out, and one waited 57 s on real processes for a cold replica with a slow link, since repair chooses no stand-in. The table that a save clusters is now marked too: 1.7 s in the simulator, where it had waited 40 s until the laggard was healed.
   An output that already lies as it will be stored is still copied by repair and waited for, since that is known only once it is sealed.
2. **Silence is not loss.** A source says whether it still has chunks to send, and only then is it asked again. Sources share the window equally (`SourceShares`), and a download moves to a holder that answers twice as fast (`SourceDelays`).
3. **A part of over 8 MB leaves its publisher once.** The first node to store it is named in the offers to the others.
4. **A replica that lags gets a stand-in** (`LagDetector`, `StandInChooser`), on another host and in the replica's rack or an unused one. The replica is *excused*: it pauses until the commit, and then fetches at 4 MB/s for as long as it has other work. The owner never has a stand-in, since the next query would wait for it.
5. **A node that two publishers have excused tells the others** (`OwnSlowness`), who replace it at once.

## Why no promise is weaker
- The leader counts a stand-in only by its own report, of the current version, and by the same hosts and racks as the replicas (`ReplicaTracker`). One stand-in never counts for two replicas, and one that is being drained counts for none.
- **The durable record is the synced file,** whose name spells out the part. It is a spare copy like those that a move leaves: `ReplicaSearch` finds it, and `ReplicaGc` deletes it only when every replica confirms its own. A stand-in that restarts keeps the file, and stops reporting it, so the leader only waits longer.
  We weighed an entry in the catalogue. It would cost a commit before each stand-in could start, and a second rule for deleting, and nothing would read it that does not ask the disks anyway.
- The status counts only replicas. So the cluster is degraded, and no drain ends, until every part is home.

## What each step gains
These figures are from a model, and **nothing here has run on more than one machine**. `SealRehearsal`, among the storage module's tests, runs the real storage code on a virtual clock.
Each node publishes six parts at once. A chunk costs 1.8 ms at each end, which is 73 MB/s each way, and a node serves its links in turns. Disks cost almost nothing, and neither the seal nor the leader is in it.
It ends when the disks have each part with its owner and on three hosts. *Recorded* speeds are three stretches of those of the 200 machines. Each figure is one run, in multiples of the bytes' time, which is 8.6 s for 300 MB a node.

| 300 MB a node | recorded, 48 nodes | 32 nodes, two at a quarter | two that stop for 1.5 s in every 2 | all healthy |
| --- | --- | --- | --- | --- |
| before | 2.47, 2.69, 1.61 | 3.45 | 4.07 | 1.04 |
| step 1 | 2.85, 3.01, 1.69 | 4.26 | 6.62 | 1.04 |
| steps 1 and 2 | 2.97, 2.83, 1.69 | 4.31 | 5.46 | 1.04 |
| steps 1 to 3 | 2.30, 2.42, 1.57 | 4.16 | 4.43 | 1.09 |
| steps 1 to 4 | 1.78, 2.04, not run | 1.96 | not run | not run |
| all but step 3 | 2.10, 2.25, not run | not run | not run | not run |
| **all five** | **1.52, 1.90, 1.40** | **1.83** | **2.18** | **1.09** |
| bytes sent, beside two copies | 1.07, 1.12, 1.02 | 1.01 | 1.02 | 1.00 |

On 200 nodes with recorded speeds, the figure went from 3.19 to 1.78, with 10% more bytes. With 2 GB on each of 24 nodes, it went from 2.17 to 1.37, with 14% more.
With the stopping nodes, step 1 sent 8.2% of its chunks twice, step 2 left 5.0%, and step 3 left 1.4%. What remains is asked of a second holder when the first is silent.

**So the aim is missed where a publisher is at a quarter of its speed.** Sending its own parts just once then takes the whole of the bytes' time. It also fetches for the first 2 or 3 s, until its peers have judged it, and the last part's second hop follows.
In the runs that we traced, the last parts were a slow node's own. Only making its parts elsewhere can help.

## What failed
- **Step 1 alone makes the tail longer.** Half of the parts are done in about half the time. But a slow owner then sends both copies itself, where the cold replicas used to find the backup.
- We expected much of step 2, and by itself it gains little. Two downloads from a slow owner end together, so no faster holder exists until it is too late. That led to step 3.
- The first detector asked for progress with each offer, and counted the time since the last answer as time without any. On a healthy cluster it sent 18% more bytes, and took 1.30.
  Comparing transfers, and not links, still sent 13% more, since two parts on one link each run at half speed. A patience of 1 s then sent 2.2% more, and 2 s nothing. We took 1.5 s. Asking for a gain of 3, and not 2, made the quarter-speed run 6% slower, and a recorded one no faster.
- An excused replica at first went on fetching from the same slow publisher, and all of one publisher's parts drew neighbouring stand-ins. Mending both, with the comparison of links, took a quarter-speed run from 2.90 to 1.94.

## What is still open
[A later entry](staging-and-last-copies.md) bounds the trickle, and gives stand-ins to tables that are marked late.

- The trickle of 4 MB/s was reasoned, and the next query's time was not measured. A node with 4 GB to fetch stays behind for 17 minutes if it is never idle.
- A query that saves its outputs is still marked only at its end. A backup that makes a part from its own runs is never judged.
- Small answers keep their own way round a slow holder (`AnswerWriter`). They can choose another partition, which needs no return, and can avoid a slow owner too.
- A copy that ends after its stage is not counted in the query's bytes.

**Found later, and open.** `FAULT_OF_A_STAND_IN` fails on seed 7008 at `c0a93b6d`, with 62.9 s lost. About 30 s of that seem to be the drill's own wait. The other 33 are real: after a disk was emptied, the query ended only once the slow node had healed.
