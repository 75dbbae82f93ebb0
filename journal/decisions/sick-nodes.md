# Sick nodes

**Overtaken in part.** Slow processors now [keep their work for longer](remedies-that-cost-less.md), and [backlogs](moves-by-backlog.md) move partitions from a node that is only slow.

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

On real processes we ran `bin/benchmark --scenarios sick --rows 4M --nodes 8 --threads 1 --memory 900M --hosts-per-rack 2`, with the detector of `e0ae1113`. The eight nodes shared three cores,
so the others gained what a sick node did not use, which flatters these figures. Every answer was exact, and every run was within 1.4 times its fault-free time plus 10 s.

| seconds (and without the fault) | a worker | the leader | a coordinator |
| --- | --- | --- | --- |
| `pauses-of-9-ms` | 31.3 (16.4) | 18.4 (17.5) | 15.4 (19.4) |
| `pauses-of-90-ms` | 12.9 (12.0) | 12.8 (7.0) | 14.3 (11.5) |
| `pauses-of-900-ms` | 13.5 (9.2) | 15.1 (7.9) | 14.3 (9.9) |
| `pauses-of-4500-ms` | 12.1 (8.4) | 9.9 (7.4) | 14.1 (11.5) |
| `hung-syncs` | 13.1 (9.8) | 9.8 (7.8) | 16.9 (11.7) |
| `hung-reads` | 16.0 (10.1) | 9.7 (8.4) | 13.5 (8.4) |
| `slow-disk` | 8.3 (7.9) | 8.9 (8.5) | 9.3 (9.9) |
| `slow-link` | 11.4 (10.3) | 7.5 (7.1) | 14.0 (10.4) |
| `rack` | 12.9 (10.9) | 13.3 (6.5) | 16.5 (14.8) |

An earlier run on 6 million rows missed that limit: with pauses of 9 ms it took 45.7 s against 19.4, since the verdict took 36 s. A link of 100 Mbit/s hardly slows this small query, and was not blamed in these three runs.
It was in one of two earlier ones, after 5 s. Of the 27 fault-free runs, those that directly followed the pauses of 4.5 s could meet the late verdict on that node. No other had one.

We ran `bin/benchmark --scenarios no-fault --repeats 60 --rows 2M --nodes 8 --threads 1 --memory 700M --hosts-per-rack 2` once, with the detector of `8652e486`. The eight nodes shared three cores with builds and tests.
All 920 queries were exact, and none of 6,028 statuses called a node sick or down. The scenario still failed, since it allows no recovery: in the first minute a stage began an epoch because "a message was lost".
That names no node. We do not know whether a batch was dropped or the stage's timer ran out on starved cores. The scenario lists each cause once, so it may have happened again.

## What went wrong

- **A busy leader was taken to be pausing.** Pauses were gaps between the control agent's steps, and on starved processors the leader's steps take seconds. In `ALL_KILLED_ON_STARVED_PROCESSORS` one leader after another
  was relieved. A thread that does nothing else now times the pauses (the drill `BUSY_LEADER_ON_STARVED_PROCESSORS`).
- **Healthy machines were tested every few seconds.** On eight machines of two cores, one node had about 60 tests in eight minutes, which were 7% of its profile during a load. The likely cause is that its workers
  waited for its own loading and network threads. A process that gets 40% of its workers' cores now reports no strain. That has not been measured on those machines again.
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
- A link that is slow only between two nodes [takes about half a minute to name](../bugs/slow-link-of-two.md).

## Short pauses

A node that is stopped for 9 ms in every 10 is not named. We printed what such a node measures, among four nodes on busy cores. Its workers got 0.1 of a core, but its process 0.25 to 0.3, presumably because stopping and continuing
every thread costs that much. The speed test takes the geometric mean of the two, which came within four times of busy peers.

| option, on the branch `short-pauses` | result |
| --- | --- |
| Report strain unless the process has 40% of all its cores, and not just of its workers' (`ac4adfc2`) | Our first guess, and not enough: 77.9 s against 20.9, 103.1 against 16.5, and 72.2 against 15.3, with no verdict. |
| Also cap the process's share by the time that the kernel counts as runnable (`b2cb6322`) | Built, but never run. Neither is in the release. |
