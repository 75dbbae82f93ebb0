# Staging, and the last copies

**Overtaken in part.** [A later entry](loads-on-200-machines.md) changes the batches, and how a copy goes home.

## The problem
[On 64 machines](../runs/loads-on-64-machines.md), staging took 48 s with a quarter of the processors idle, the load sent 55 bytes a row where three transfers are 49.5, and its last part went home 98 s after the acknowledgement.
The causes below were read from that run's samples and from profiles on one machine. **None of the remedies had run on more than one machine when this was written.**

## Staging
In the first 12 s every machine but the coordinators wrote 40 to 55 MB/s, whatever its speed, and the rate nearly doubled over the next 30 s. So something that they shared set the pace, and it was still warming up. Two machines had no task in that time.

| cause | how we knew | remedy |
| --- | --- | --- |
| The client had 512 tasks open. Each that took over 0.4 s was probed, on a further connection, and each probe asked the leader. | With as many tasks on one machine, 30% of the client's samples were probes, and 47% were writes, which include the TLS handshakes. | An answer to a like request counts as a probe's. The client opens one turn for each node, and one more with each answer (`TaskTurns`). It keeps two tasks open for each worker, and not four. |
| Each block was a request to a node, and mostly one to the leader. 200 machines need over 1,000 blocks a second. | Two of the three coordinators had no idle time. A packet costs 0.2 ms. | Up to 8 tasks share a request (`TaskBatches`), and the leader hears of their blocks together. Its own work for a block is about 0.1 ms. |
| A node that was once late stayed a suspect, since only an answer cleared it and it was sent nothing. | The code, and an idle machine that was among the client's first addresses. | While much is left, the client asks for the status every 3 s, and pardons the nodes that are well. |
| The forest's generator made two dependent reads at random places in 4 MB. | It took 66% of staging's processor time. | Its edges are chains, in about 100 KB (`Chains`). The rows are the same. |

For 80 million rows on three cores, the threads that generate used 19.4 processor seconds before and 4.4 after, in one run each on a busy machine. **That gain is the generator's, and loads of files do not have it.**
With blocks of 4,096 rows on one machine, the nodes were the limit both before and after, at 400 to 450 blocks a second, so that trial does not show what the client's changes gain.

We did not overlap staging with the pass. Both are bound by the processors, so an overlap gains only the idle time that these changes remove.

## Surplus copies
The 5.5 surplus bytes a row are about 200 stand-ins for 1,024 copies. Only about five machines stayed slow, yet about half were fetching parts once the table was committed. So most stand-ins replaced a node that would have caught up.

In the middle of a pass nobody waits for a copy. A replica now lags for up to 30 s while its publisher still makes parts of the table, unless it has said that it is slow. A late stand-in is cheap, since the cluster is idle by then.
In `SealRehearsal`, with 24 nodes at recorded speeds, 1.5 GB each, and a part that costs four times as much to make as to send:

| stretch of speeds | surplus copies, at once | with patience | last copy, s, at once | with patience |
| --- | --- | --- | --- | --- |
| 1 | 4.3% | 3.4% | 143 | 138 |
| 2 | 12.5% | 7.0% | 150 | 148 |
| 3 | 6.1% | 3.1% | 111 | 114 |

So the surplus falls by about 40%, and the time is the same. The model's end is set by slow makers, whose tasks it cannot move. Two further changes were reasoned, and not measured by themselves:
- A maker publishes only a few parts in a minute, so the detector often had no recent transfer to compare, and then assumed 4 MB/s. It now takes half the speed of the last minute's transfers.
- An owner has no stand-in, so while it is offered a part, each of its other offers gets a window of 4 chunks, and not 16.

## The way home
**This tail is not mended, and copying cannot mend it.** The last machine was saturated from the start of the pass to the end, and wrote 28 to 59 MB/s. Its three roles are 6.6 GB. Only a placement that gives it less can shorten that.
Every part has its three synced copies at the acknowledgement. We weighed counting stand-ins in the status. That would end the benchmark's wait at once, but would change what is measured, and what a drain relies on.

A busy node's trickle of 4 MB/s now ends after two minutes, when its speed says little about what it was.

## Seals
- A table that becomes irreplaceable after its commit is now offered by its owners, so its cold replicas get stand-ins. That covers a save that needs no sorting, a large answer from a small input, and a load without room for all copies at once.
- After an epoch, a finished part is no longer checksummed. It is still offered, which costs one small message for each holder that has it. Without the offer, a backup that had come back empty would go unnoticed until the next reports.
- We did not let a stage commit on its owners' copies alone. That would save the copies' time between stages, but a crash in the next seconds would repeat a stage of any length.

## Small loads
A load of 400 relations of 20 rows, read by four nodes on three cores, took 24.7 s at `4719ff91`, 58.9 s with passes, and takes 8.7 s now, in one run each. Each relation had a task for each of 64 partitions.
Such a load no longer promises to repeat its blocks, so its relations are stored as they are, as an upload's are. An append or a restore of so many relations must still cluster each.

We did not find the 0.1 to 0.2 s that small loads had lost. A command that only prints an error takes 0.39 s at best with `4719ff91`, and 0.37 s now. Whole loads varied by a second on the shared machine.

## Not tried
[A later entry](loads-on-200-machines.md) takes up the way home, and the page cache.

- Merges still read mapped runs.
- During the pass a machine read 40 to 100 MB/s, and waited for its disk for 10% to 17% of the time. Copies probably push the blocks out of the page cache. Dropping a cold copy's pages once it is synced might help.
