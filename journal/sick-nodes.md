# Sick nodes

A node that answered heartbeats was always taken to be well. One worker whose syncs hung stalled a query of 5 seconds for 13 minutes, and one at a tenth of
its speed made a query 8 to 14 times as long. `StutterDetector` caught only pauses of over 375 ms, after 9 seconds of them.

The least that such a fault can cost is what a crash costs, plus the time needed to tell it from a brief stall. We set that time at two failure timeouts, 3 seconds.

## The design

Waiting is cheap to observe, but proves nothing: a hub waits for its disk and its link too. A benchmark proves something, but takes resources. So the first starts the second.

| | what each node samples, twice a second | the speed test |
| --- | --- | --- |
| processors | the time for which its threads had work, over the processor time that they got, corrected for the clock rate | a spinning thread for each worker, for 0.5 s |
| disk | bytes for each second in which a call was under way, and the age of the oldest call | writing, syncing and reading 2 MiB |
| link | the delay of a marker that is sent behind the data | up to 8 MiB each way, for at most 0.5 s |

A node whose samples stand out from the median is tested alone. If it fails, it is tested again and again, at the same moment as three peers. One pass clears it.
Each test counts the node's own work too, so a hub passes. The same tests tell when a sick node has recovered, which no sample could, since it has no work.

A sick node's partitions go to their backups at once, by the path that a full disk already used. It stays a member, so its files are spare copies, which it deletes only when the new holders have confirmed theirs.
Others fetch from it only what no healthy node has, and never a part that can be rebuilt.

Considered and not built:

| | why not |
| --- | --- |
| judging by rows for each busy second, as `NodeSpeeds` does | a row's cost differs many times over between a hub's owner and the rest, it names no cause, and an idle node has none |
| evicting the node | its copies and its vote would go with it, so a wrong verdict beside one crash could stall the cluster |
| a graceful handover, as in a drain | it waits for the sick node to send its checkpoints |
| testing every node all the time | idle laptops would spin and sync for ever |
| a write that goes to another host if its backup is slow | it would shorten the wait for disks only, and copies would lie outside the placement |

`StutterDetector` is gone. Three others stay, because they do something else. `SlowHostDetector` *lengthens* the failure timeout on hosts of 16 nodes or more. `NodeSpeeds` shares work
in proportion among machines that differ less than fourfold. `LeaderDiskLag` lets the followers depose a leader that can commit no verdict.

## Figures

In the simulator, a query of 88 s on eight nodes took 121 s with slow processors, 115 with a slow or a hung disk, and 120 with a slow link. The verdicts came 4.4 to 6.1 s after the fault.

## What went wrong

- **Link checks ran on the control thread.** In `CostPerRowTest`, whose control steps are slow, that looked like a slow link, and the tests raised the bytes sent for a row from 34 to 439.
  They are now answered on the thread that receives them.
- **Starved processors started tests of everything.** Eight nodes on three cores report slowdowns of 4 to 10, and link delays of 30 to 50 ms. That gave 1.5 rounds of tests a second, though no verdict.
  A link or a disk is now suspected only beyond what the processors explain.
- **Sick nodes cleared each other.** With four slow nodes among eleven, they had not all been named after 90 s. Suspects are now chosen last as peers, and all four are named in 8 s.
- **A node with pauses of 5 s rejoined after each,** at two epochs a time, and the drill's query took 70 s where 62 were allowed. It now stays out until it has asked for 10 s without a pause, unless it is needed.
- **A probation that doubled** reached 160 s at the fifth fault of one node. It now grows by 10 s each time.
- **A node on probation was relieved** as soon as another recovered and left room under the quarter.

## What is left

- A node that is two to four times slower is not sick, and in a cluster of up to eight nodes nothing shifts its work. Pauses of 9 ms on starved cores are near that line, since Linux favours a thread that has just woken.
- A hung disk is noticed only once something calls it. If the first call is a stage's seal, the node's partitions are done again.
- One unreadable page of a mapped file, on a disk that otherwise works, passes the test. The watchdog ends that node after ten minutes.
- The correction for the clock rate, and hung reads through a mapping, have never met a real fault.
- No run of an hour has been made to look for wrong verdicts.
