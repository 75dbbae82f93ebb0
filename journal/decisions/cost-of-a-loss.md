# What a lost machine costs lineage

**Overtaken in part.** On a large cluster, these counts now [run as tasks](stages-as-tasks.md), and a loss repeats only the lost ones.

## The problem

On 8 machines of 2 cores and 1.2 billion rows, lineage took 29.6 s at `684b5c23`, and 53.9 s with a worker stopped at 12 s. Other machines gave 46 s against 76 and 84.
On 200 machines, two faults reported 62.3 and 51.0 lost seconds, and the first of those breaks promise 4.

## The timeline

This is one of the faster machines in that pair of runs, from its profile and the stages' counters. Two of the eight ran at about half its speed.

| seconds | no loss | a loss at 12 s |
| --- | --- | --- |
| listing the snapshots | 1 | 1, and 1 again |
| counting its slices | 5 | 8 |
| sending the partial counts | 3.3 | 3, and **3 again** |
| waiting for the verdict | | 1.5 |
| counting and sending the partitions that it took over | | 2 |
| idle, waiting for the slow machines | 5.5 | **12** |
| sealing | 1.5 | **5** |
| scanning for the galaxies' particles | 2 | 2.5 |
| the recursion of ancestors | 6 | **11** |
| seven small stages | 2.8 | 3.2 |
| GB sent by all, in the counts | 3.6 | **7.4** |
| the same in the recursion | 0.7 | **5.1** |

We had suspected uneven takeovers, checkpoints and the detector. Each worker took exactly one partition, no checkpoint was written, and the detector took its usual time. The two real causes were these.

- **Survivors forgot what they had sent.** A half-sent slice went to every partition again. One that had been sent was counted again from the table, and one that ended just before the loss was counted again a partition at a time, for everyone.
- **Repair did not wait.** [Third copies](repair-beside-a-recovery.md) and moves of backups waited only until no stage was running. If planning takes over 100 ms, that is true between two stages, and the copies that begin then are not stopped.
  The simulator plans at once, so no drill had such a gap.

## The roofline

The survivors have 8/7 of the work. A partition that is counted by itself gives twice as many partial counts as one of seven, and each survivor sends an eighth of its counts again. So the counts should send about 1.35 times as much, and join 1.125 times as many rows.
With the detector's 1.5 s, a run of 29.6 s should take 36. To reach 30 s, the run without a loss must take under 25.

## The changes

Local figures are from 240 million rows on 8 nodes that shared four busy cores, one run each. Their bytes and rows are meaningful, and their times are not.

| change | by itself |
| --- | --- |
| Third copies wait until no stage has run for three seconds, and backups until no query is unfinished. | The recursion after a loss sent 105 MB for 1,031, and wrote 94 MB for 892. |
| A complete slice is kept, and each vector of it is stamped (`CompleteSlice`). | With a loss while the counts were sealed or sent, the query joined 275 million rows in both of two runs, for 290 and 485. Without a loss it joins 245, so that is the roofline. |
| If the survivors have reached the fixpoint, a lost partition is counted only for the lost partitions. | Not measured apart. |
| A new leader knows the stage's age from its first wave. It used to begin checkpoints at once. | No checkpoint in `SWEEP_UNDER_A_NEW_LEADER`. It concerns one loss in eight, and was not timed. |
| A scan that feeds no recursion takes turns with it. | In `SCAN_BESIDE_A_RECURSION`, the scan adds 26% to the time of the hops. On paper it saves 2 s on those machines. |
| A sender drops a vector that lies within the consecutive values that it has sent (`SentRange`), and long runs are decoded by filling. | The two loops that these replace had 95 of the about 120 samples of listing the snapshots. Not timed apart. |

## The result

600 million rows of `universe`, seed 8113, on 8 nodes of 2 threads with TLS, on 16 quiet cores. The builds took three turns each. A worker was stopped at about two thirds of the counts, and no view was cached. All 18 answers had the same digests.

| | `876fb6c3` | `7fbe3457` |
| --- | --- | --- |
| seconds with the loss | 20.1, 18.2, 17.5 | 13.5, 13.0, 12.7 |
| its processor seconds | 237, 214, 195 | 163, 157, 155 |
| its GB sent | 6.6, 6.5, 5.7 | 3.4, 3.2, 3.4 |
| seconds with no loss, which sends 2.5 GB | 10.8, 10.4, 10.1 | 10.4, 9.9, 9.7 |
| seconds for a new cluster's first query | 16.9, 15.9, 15.7 | 16.9, 16.2, 13.6 |

The loss now costs 3.0 s for about 7.9, where a seventh of the run and the detector come to 2.9. Without a loss, the last two changes gain about 4%, which is within the runs' spread.
[On eight separate machines](../runs/release-0.2-on-machines.md#eight-machines-the-second-sitting), lineage with a loss then took 28 to 38 s.

## Keeping what was sent

| option | verdict |
| --- | --- |
| Checkpoint from the start | Not tried again. It doubles the bytes of every run. |
| Write the partial counts to the sender's disk, as a shuffle does | Not built. It would serve slices that memory cannot keep. But there, sending costs over ten times as much as counting again. |
| Pack them in memory | Not built. It would hold 18 bytes a group for 32, and add a pass to every run. |
| Keep the hash table's rows, and free its slots | **Chosen.** It costs no work without a fault. |

**The price** is memory: the rows stay until the stage ends, and its peak rose from 2.5 to 3.0 GB locally. They are given up when the next slice is refused room, or the node is far over its share.
They count towards no quota, so the reported peak leaves them out.

## Promise 4 on 200 machines

That run left no profile, so this is reasoning from the code, and **it has not been run there again.** A slice's clock limited only its counting. There a slice is counted in 4 s and sent in perhaps 35, and a loss repeated all the sending.
Now sending resumes from its stamps, and a slice holds at most 1 GiB, which bounds what its owner's death repeats.
The drill `SENT_SLICES_ARE_KEPT` bounds the rows that are joined again, and `HOST_LOST_AMONG_SLICES` the time that is lost. Both have 8 nodes.

`lost_seconds` counts all the time that a rewind undoes, while `CheckpointPolicy` counted only the work. A pass whose rules are cheap could therefore go unsaved for over a minute. The policy now holds both figures to [30 s](../bugs/no-slack-in-the-minute.md), which `CheckpointPolicyTest` checks.

## What is left

- **Slow machines.** The faster ones are idle for a third of the counts. Only a partition's owner may stamp its positions, so lending the work to its backup would change the protocol.
- **Counting** takes about 65 ns a row on those machines. Half is the hash table, where two misses of the cache for a third of the rows should take 15 to 20. No other loop has a tenth of it.
- **Sending and sealing** take as long again, for 0.19 partial counts a row. [Combining them for each machine](realistic-lineage.md#what-is-left) would save a third.
- **The recursion** takes 6 ms for each of 900 snapshots, and sends one exchange for each. Its 3,800 `hops` count every wait of a worker, and so several for a snapshot.
- A query that outlasts the minute still shares the machines with repair. That is probably much of the 249 s, against 110, for 500 million rows a machine.
- We tried a drill with slow planning, for the gap between stages. Slow tasks also slow the simulated disks, and one seed had not ended after 40 s. So a unit test covers third copies, and no test covers the moves of backups.
