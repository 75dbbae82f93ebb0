# Checks from outside, on one machine

**Overtaken.** [The check of 0.2](check-of-0.2.md) is later.

[verification/README.md](../../verification/README.md) describes `bin/fault-run`. The *history* runs were made with a second checker, in Python, which is not part of this repository.
Every node was a process of its own. The first four runs had three cores each, which builds and simulations used too, so all times are those of starved processors. No run was repeated.

| run | commit | seed | minutes | faults | queries | what was broken |
| --- | --- | --- | --- | --- | --- | --- |
| history: kills, pauses, partitions, disks | `0b98f421` | 7101 | 12.5 | 32 | 247 | Promise 4. No new answer for 78 s and 63 s. `lost_seconds` of 84, 84 and 61, after a kill of all nodes with one disk emptied |
| `bin/fault-run` | `0b98f421` | 7102 | 21 | 28 | 788 | [Wrong founders answered for 0.2 s](../bugs/second-cluster.md). Promise 4: three lineage queries lost 65, 65 and 132 s. A refusal that [the checker misjudged](../bugs/fault-run-margin.md). With the stricter checkers, 22 excuses, all for delays, the worst of 235 s |
| history: power cuts, I/O errors, clocks, slow disks, wrong folders, drained coordinators | `2201181f` | 7103 | 14.8 | 38 | 295 | Wrong founders gave their status to a revoked token. An index was built again after two restarts at once. No new answer for 72 s, under four faults in a row |
| history: components with self-loops, beside dropped views and appends | `e9f66cbf` | 7104 | 16.5 | 19 | 395 | [A data set stayed unreadable](../bugs/unreadable-after-two-restarts.md) |
| `bin/fault-run`, as `FaultRunTest` runs it, with the stricter checkers and on six cores | `f43ebaf2` | 1 | 8 | 14 | 546 | [An honest query could not be planned](../bugs/honest-plan-fails.md). 7 excuses: three delays of up to 83 s, and four queries that lost a derived table in an outage |

Scripts tried the promises that no history reaches, on `2201181f` and `e9f66cbf`. With `--expect-nodes 3`, a cluster that loses a node before its first work waits for that node.
A node of release 0.1.0 that is refused by newer ones logs no reason. Eleven heavy queries ran at once, since a stage that is already long when it
proves heavy is not sent back to the queue. [The list](verdicts-before-0.2.md) has the rest.

## The check of `98f92cdb`

It ran with all parts at once on 32 cores, beside the project's tests. Two looks at the load average gave 157 and 83. No run was repeated.
The stages with one title were two different indexes, and the command gave up as is documented, so neither counts as a breach.

| run | seed | minutes | faults | queries | complaints |
| --- | --- | --- | --- | --- | --- |
| history: every kind of fault | 8200 | 11.0 | 43 | 425 | Two stages of one query had the same title |
| `bin/fault-run`, with 500K rows | 8201 | about 10 | 20 | 530 | None. 7 excuses, all for delays, of 68 to 110 s |
| history: components | 8202 | 10.7 | 65 | 224 | No new answer for 81 s, under six faults in a row. Two stages of one query had the same title |
| history: coordinators, disks and clocks | 8203 | 10.7 | 36 | 412 | None |
| history: clustered loads | 8204 | 10.6 | 67 | 180 | A command gave up while no node was listening |

The faults include three added nodes and five drains. All scripts for single promises passed. So did nine reproductions of mended bugs, among them that of the unreadable restore.

A trial of the scripts came first, on `3d18a2af`: a history of 17 faults and 78 queries (seed 8104), which had no complaint. Two new scripts failed in it, and were corrected, since they asked for more than is promised.
One expected a 400 for a time limit above the ceiling, and got a 403. The other expected the output `../escaped.csv` under its relation's name, and found it as `escaped.csv`, inside OUT.
The script for a stuck step was removed. It stalled the log's writes, but those are made by a thread of their own, so no step ever waited.

## The check of `982424d7`

It had a few cores of a busy machine. A first history, seed 9100, ended after eight faults with no verdict, and is not counted.

| run | seed | minutes | faults | queries | complaints |
| --- | --- | --- | --- | --- | --- |
| history: 21 kinds of fault, on small data | 9111 | 15.2 | 48 | 181 | No new answer for 72 to 109 s, eight times |
| `bin/fault-run` | 9112 | | 28 | 227 | None. 16 excuses: 15 delays of 60 to 254 s, and a query that lost a derived table when two nodes were killed |
| history: components | 9113 | 12.5 | 58 | 85 | No new answer for 76 to 91 s, five times |

Those are 134 faults and 493 queries, with no wrong answer and no lost data. Of 127 reproductions of mended bugs, 118 passed, four of them in adapted copies. One was stopped,
and eight that judge time were not run. A further history, on `7e0f7fc0` (seed 9201, 30 faults, 221 queries), saw a query seal a stage twice.

New scripts reached P20, P24, P50, P66, P69, P70, P71 and P88. These were found broken:

| promise | what happened | on `52d317fb` |
| --- | --- | --- |
| P5 | [A sealed table was given up while its holders were briefly away](../bugs/sealed-table-not-awaited.md) | held |
| P60 | A node took an immutable folder for a full disk, and stayed | held |
| P69 | [A node took 74 MiB under `--disk 64M`](../bugs/disk-limit.md) | 58 MiB, but a small disk's reserve was 0.2 MiB short |
| P71 | [Loads onto full disks took 25 to 79 s to fail](../bugs/load-fails-slowly.md) | 15 to 33 s |
| P82 | Off loopback, a node without credentials made new ones | held |
| P88 | A console link lasted longer if the clock was put back | held |
| P36 | [The newest snapshot outlived its time](../bugs/newest-snapshot-outlives-its-time.md) | the same |

## The check of `52d317fb`

It ran with all parts at once on 32 cores, beside the project's tests. The load average was 200 to 270 for ten of its minutes.
No answer was wrong, and no data was lost.

| run | seed | minutes | faults | queries | complaints |
| --- | --- | --- | --- | --- | --- |
| history: every kind of fault | 9300 | 13.5 | 34 | 362 | Two queries reported 65 s lost |
| `bin/fault-run`, with 500K rows | 9301 | about 7 | 22 | 361 | None. 6 excuses, all for delays, of 64 to 122 s |
| history: components | 9302 | 12.3 | 51 | 80 | 20 delays: up to 128 s to a new answer, and up to 259 s lost |
| history: coordinators, disks and clocks | 9303 | 12.5 | 32 | 189 | No new answer for 89 s. Two queries reported 102 s lost |
| history: clustered loads | 9304 | 12.2 | 47 | 75 | Nine delays, of up to 81 s. A command gave up while no node was listening |

The reported losses are far above the 38 s of `98f92cdb`. The machine was busier, and [`lost_seconds` now includes more](../bugs/lost-seconds-leaves-out-handovers.md). Whether recovery itself has become slower
was not measured. Nine reproductions of mended bugs passed.

The scripts found seven more promises broken. The first four were then [traced, and three deadlines mended](../bugs/late-failures.md).

| promise | what happened |
| --- | --- |
| P71 | Two loads onto full disks took 30 and 33 seconds to fail, not about ten |
| P70 | A query that could not fit failed 23 seconds after the disk first refused it |
| P66 | A stuck step's query failed after 73 seconds of processor time, not 60 |
| P39 | A command without a quorum gave up after 28 seconds, not 20 |
| P69 | A disk of 128 MiB had 7.8 free, not 8 |
| P36 | A running query's newest snapshot outlived its two minutes. That is [fixed](../bugs/newest-snapshot-outlives-its-time.md) |
| P108 | The console showed no marked snapshot within 30 seconds. That was [a race in the script](../bugs/console-showed-no-snapshot.md) |

Two parts ran twice:

- **`bin/fault-run`** was killed after four faults, [probably by itself](../bugs/fault-run-kills-a-stale-pid.md), and was started again with the same seed. The table has the second run. The checkers' only complaints about the first record
  come from its end: ten queries and a replacement were under way, and a node was down.
- **The console's script** saw no marked snapshot. A copy that printed the page then passed, on freer cores. The first result stands.

The script for P72 was changed beforehand, since `--disk 12M` is now refused: it uses 32M, and twice the rows. The scripts for P70 and P87 each failed a test of their own set-up: no query was seen queued,
and no bound token reached the stranger. Those clauses count as not tried.

The part that strikes components had reported up to 259 seconds lost. To tell a slower recovery from a starved machine, it was then run
with the same seed on both builds, side by side, with 16 idle cores each. On `52d317fb`, 52 faults cost at most 24 reported seconds and 9 to a new answer.
On `982424d7`, 57 faults cost at most 26 and 22. Neither broke a promise. That does not undo the result on starved cores.

## The check of `68cff99d`

It had eight cores of a busy machine, and four to six of them for each run. No answer was wrong, no data was lost, and no node exited except on I/O errors. No run was repeated.

| run | seed | minutes | faults | queries | complaints |
| --- | --- | --- | --- | --- | --- |
| history: every kind of fault | 9400 | 14.8 | 38 | 576 | Two queries reported 62 and 64 s lost, over several outages. A command gave up while no node was listening |
| `bin/fault-run`, with 500K rows | 9401 | 11 | 24 | 453 | None. 10 excuses, all for delays, of 61 to 221 s. The most `lost_seconds` was 59.8 |
| history: coordinators, disks and clocks | 9423 | 8.7 | 31 | 342 | None |
| history: components | 9432 | 8.5 | 55 | 275 | None |
| history: clustered loads | 9504 | 8.9 | 41 | 76 | Four delays under runs of faults: up to 66 s to a new answer, and up to 101 s lost |
| `bin/fault-run`, with `FaultRunTest`'s options | 9495 | 7.5 | 11 | 533 | **It ended with exit code 2: a lost coordinator was not replaced in three minutes (P48)** |

In the last run the leader had begun to replace another coordinator a minute earlier, which then returned. That replacement logged neither success nor failure, and the leader began no other.
Queries went on completing, and the only other complaint about the record is that twelve were still running when it broke off. By reading, a replacement's last step has no deadline, and only one runs at a time. That was [mended](../bugs/replacement-never-ends.md) in `9b9709bb`.

Partitions moved slowly under the first history's load. Two of six nodes owned them all for about two minutes with no fault, and two drains took 136 and 148 s of the 150 allowed.

The eight timed reproductions of promise 4 passed, and so did nine others. Of the scripts for single promises, that for P36 failed [as before](../bugs/newest-snapshot-outlives-its-time.md).
With three cores each, P39, P66, P69 and P71 held: loads onto full disks failed in 10 to 14 s, and a stuck step's query after 63 s. A query that could not fit failed 5 s after the disk refused it.
It listed that shortage as a recovery, which the script for P70 rejects and P70 does not forbid. The scripts for P70 and P87 again failed their own set-up, and were changed: with queries twice as large some were queued with a reason,
and a bound token that a live node had been sent was refused by the other nodes, and by that node after a restart.

## The check of `810bb821`

Each run had six cores, which the project's whole test suite used too. The load average was 100 to 320 on 32 cores. No run was repeated.
The second checker's extensions had been lost, and were written again. Each node now has an ext4 file system of its own, so a power cut really loses what was not synced.
All 19 of its checkers noticed a doctored copy of the first record.

| run | seed | minutes | faults | queries | complaints |
| --- | --- | --- | --- | --- | --- |
| history: every kind of fault | 10100 | 13.4 | 35 | 260 | Eight delays: up to 76 s to a new answer, and up to 135 s lost |
| `bin/fault-run`, with 500K rows | 10101 | about 12 | 28 | 476 | None. 21 excuses, all for delays, of 60 to 202 s |
| history: components | 10102 | 10.0 | 45 | 118 | **A leader that was cut off called a complete query unfinished.** Three delays, of up to 142 s lost |
| history: coordinators, disks and clocks | 10103 | 9.7 | 33 | 361 | **26 of 347 requests with a revoked token were served** |

Each of the two new bugs was then shown by a script of its own, on three nodes:

- **[A leader that was cut off answered from the past](../bugs/cut-off-leader-reads.md)** in four tries of four. After the others had acknowledged a load and a revocation, it listed the data sets without the load, and served the token.
  Earlier histories had cut leaders off too. It shows only if the leader's log is idle, and a client asks it about something that changed in the few seconds before it steps down.
- **[`revoke --analyst` depended on the nodes' clocks](../bugs/revocation-by-the-clock.md).** A difference of 90 s let an earlier token live, and a clock that had been ahead ended later ones.

In the first history, healthy nodes warned 17 times that a file was missing, and so unusable. That was within 4 s of a move of partitions. By reading, a listing of the folder that overlaps a deletion
takes the file for found. Such a file never counts as a copy, so only the warning was wrong. [It has since been fixed](../bugs/deleted-part-found-again.md).

Of the 127 reproductions of mended bugs, 112 were run, with three cores each, and 109 passed. The 13 that time recoveries and the two that take half an hour were not run. The other three:

- Two could not set up their restore from a backup, which the coordinators' records now refuse. Copies that were adapted to that passed. One of them also counts to 1.5 million and not 4, since it had run out of time while still advancing.
- In that of [long polls](../bugs/long-polls-fill-the-leader.md), one of five requests got no answer in 20 s, with 16 nodes on the three cores. No node exited. It was run once more, on nine cores, and passed. The first result stands.

The scripts for single promises had been lost too, and were not written again. Where [the list](verdicts-before-0.2.md) rests on them, its evidence is from the checks above.

### After the two fixes

Each script passes with its fix. These runs were on the sources of `fb0ec088`, which has both.

| run | seed | minutes | faults | queries | complaints |
| --- | --- | --- | --- | --- | --- |
| history: leaders cut off, other partitions and clocks, on six cores | 10231 | 8.5 | 43 | 474 | None. At most 14 s to a new answer, and 15 s lost |
| `bin/fault-run`, with 300K rows, on four cores | 10232 | about 9 | 20 | 267 | None. 13 excuses, all for delays, of 73 to 309 s. The most `lost_seconds` was 45 |

A history with seed 10230 was stopped in its first two minutes, unread, because its build lacked one of the fixes.

Short trials of the checking scripts ran on `9adc0d6c`, with twelve cores for all. In the first (seeds 10200 to 10207), four runs of `bin/fault-run` had 8 faults and no complaint, and the histories' clusters
did not start within their minute. In the second (10210 to 10213), four histories had 36 faults and 193 queries. No new query completed for 71 s under seven faults in a row, and a command gave up while no node was listening.
A third was cut off on purpose.

## The check of `cdca2be3`

All parts ran side by side on 32 otherwise idle cores, three or four each. No run was repeated. No answer was wrong or stale, and no data was lost. The most `lost_seconds` was 105.

| run | seed | minutes | faults | queries | complaints |
| --- | --- | --- | --- | --- | --- |
| history: every kind of fault | 10400 | 13.1 | 42 | 357 | Two commands gave up while no node was listening |
| history: components | 10401 | 12.5 | 61 | 149 | None |
| history: coordinators, disks and clocks | 10402 | 12.3 | 43 | 228 | Four delays: up to 95 s to a new answer, and 75 s lost |
| history: clustered loads | 10403 | 12.5 | 50 | 144 | Three delays, of up to 119 s to a new answer. Two commands gave up while no node was listening |
| `bin/fault-run`, with 300K rows | 10404 | 12.8 | 25 | 238 | None. 37 excuses, of up to 621 s |
| ...with long, heavy and appending analysts | 10405 | 10.8 | 25 | 205 | [Two wrong measurements of memory](../bugs/monitor-measures-its-parent.md). 9 excuses, of up to 155 s |
| ...with hostile, replacing and oversized ones, and TLS | 10406 | 10.5 | 25 | 216 | None. 12 excuses, of up to 176 s |
| ...with 100K rows | 10407 | 10.5 | 25 | 191 | None. 18 excuses, of up to 192 s |

Of 38 reproductions, 35 passed, and two were not reached in time. One, on unreadable spills, was stopped after the 150 s that each was given, with right answers so far. Run to its end on eight cores, it passed.

## The check of `c565e7d2`

The same parts ran with new seeds. No answer was wrong or stale, and no data was lost. The 50 excuses were all for delays, of 60 to 263 s.

| run | seed | minutes | faults | queries | complaints |
| --- | --- | --- | --- | --- | --- |
| history: every kind of fault | 10500 | 12.5 | 42 | 357 | A command gave up while no node was listening |
| history: components | 10501 | 12.2 | 57 | 182 | None |
| history: coordinators, disks and clocks | 10502 | 12.4 | 41 | 346 | A query reported 76 s lost |
| history: clustered loads | 10503 | 12.3 | 59 | 167 | No new answer for 62 s, and a query reported 90 s lost. A command gave up while no node was listening |
| `bin/fault-run`, with 300K rows | 10504 | 13.2 | 25 | 421 | **A query of shortest paths took 64 s beside one lost coordinator, with no recovery.** 19 excuses |
| ...with long, heavy and appending analysts | 10505 | 9.8 | 25 | 196 | None. 7 excuses |
| ...with hostile, replacing and oversized ones, and TLS | 10506 | 10.4 | 25 | 238 | None. 15 excuses |
| ...with 100K rows | 10507 | 10.5 | 25 | 211 | None. 9 excuses |

The slow query spent 57 s in its recursion, with six nodes and 14 analysts on four cores. We count it under [starved processors](../bugs/starved-processors.md), without having traced it.
Of 38 reproductions, 36 passed. Time ran out for the last two.

## Testers, from `333c0b1c`

Four testers each took one part for about an hour, and showed their finds on real processes. Each bug's file says who found it.

| part | what ran | found |
| --- | --- | --- |
| the cluster under faults | five recorded histories (seeds 20101 to 20105) with 260 faults and 1,556 queries, checked against every promise: 74 held, 7 broken, 29 not reached | no wrong answer or lost data. Replies to repeated requests; and the known delays on starved cores, with up to 212 s lost and a drain that missed 150 s |
| the engine's answers | 2,300 random queries against an evaluator in DuckDB, 255 of them under faults | no difference. Included programs that merged, and `.only` |
| clients and files | 267 loads under faults, and some 600 random files against h5py and DuckDB | lost or changed rows in the console's download, text headers, simulations and HDF5 |
| the operator's tools | some 2,000 checks of drains, backups, upgrades and full disks | a grown cluster's single coordinator, and answers deleted by an upgrade |

Further testers then attacked the fixes. They found gaps in several, and new bugs in three, which were [undone](../bugs/grown-cluster-has-one-coordinator.md) or narrowed.
So the readers, and layouts with few coordinators, are the likeliest places for more bugs.

## The reproductions of outages and recoveries, at `333c0b1c`

All 38 of outages and all 13 of recoveries were run, two at a time on five cores that builds and tests were also using. 49 passed. The other two:

- That of an unreadable spill was stopped by our own limit of 150 s, after two right answers of three. Given more time, it passed in 165 s.
- That of [long polls](../bugs/long-polls-fill-the-leader.md) failed as it had before: the first of five requests got no answer in 20 s. No node exited. In a copy that timed them, the first took 17 s, and the others 1 to 3.
  Five seconds into that wait, the node had threads for only 651 of the 680 connections that had come earlier, and none was serving the request. Each of the 16 nodes had a fifth of a core.
  So the request most likely waits its turn among connections that have not been read, whose owners the node cannot yet know, and not for a place at the leader. Nothing was changed.

## Three events that were never explained, tried again

All with real processes, at `333c0b1c`, on the same five cores. No node exited, and every answer was right.

- **[A leader that exited under 99,000 facts](../decisions/limits.md).** Three analysts sent 99,000 facts as text, numbers and symbols in turn, to three nodes of 448M for 200 s. All 112 queries completed, and no node logged a warning.
- **[Two nodes that exited after an eviction](outside-checks.md).** Three nodes of 1G loaded files and ran shortest paths for 300 s, while one or two were paused 30 times, for 3 to 9 s. The logs have 14 evictions and 20 changes of leader. All 19 loads and queries completed.
- **[A host's nodes evicted at once](../decisions/scale.md#1000-nodes-again).** 18 nodes of one host were behind one link, with three coordinators on the other side, and a recursion ran again and again. Each fault was tried once:

| packets from that host that were dropped | evicted | links broken |
| --- | --- | --- |
| those that open a connection, for 20 s | 0 | 0 |
| half, for 20 s | 1, back after 0.9 s | 6 |
| all, for 12 s | 7 in one epoch, just as the link returned; back in seven more epochs, within 0.9 s | 1 |

No link broke between two nodes of that host. The seven had been silent for longer than any failure timeout. By reading, they were kept only while [most members were suspected](../decisions/failure-detection.md#a-leader-that-hears-nobody), and went
as soon as enough of the others had answered. That costs epochs, and was left as it is. It does not explain the original, in which the host had 25 nodes of 1,000. Nor does this trial have relays, which need over 33 nodes.

## Going back to `982424d7`

That commit has folder format 3 too, but lacks some fields of the log. Four nodes of `c8ad8a1f` loaded two data sets, made a token, ran a query and stopped. `982424d7` was then started twice on their folders.
Its coordinators stopped at the first field that they did not know, with a stack trace, as [the format](../../docs/internals/storage-format.md#changing-a-stored-record) says that they will.
By the checksums of all files, the only change was an `in_use.lock` that Ratis left in each log. `c8ad8a1f` then started, listed both data sets and the query, and gave the same rows again.

By reading, a snapshot with such a field stops the node in the same way, and is not set aside as damaged. That was not tried.
Nothing is lost, neither commit is a release, and going back is not promised, so the format stays at 3.

## The check of `4647d0a4`

The same parts as for `c565e7d2` ran with new seeds, after the fixes for the testers' findings. A build and its tests shared the 32 cores: the load average was 200 to 500 for twelve minutes.
No run was repeated. No answer was wrong or stale, and no data was lost.

| run | seed | minutes | faults | queries | complaints |
| --- | --- | --- | --- | --- | --- |
| history: every kind of fault | 10600 | 12.9 | 34 | 218 | Four delays: up to 87 s to a new answer, and 111 s lost |
| history: components | 10601 | 12.3 | 47 | 84 | Six delays, of up to 119 s to a new answer. A command gave up while no node was listening |
| history: coordinators, disks and clocks | 10602 | 12.5 | 42 | 134 | Ten delays: up to 93 s to a new answer, and 65 s lost |
| history: clustered loads | 10603 | 12.4 | 43 | 71 | Five delays: up to 111 s to a new answer, and 94 s lost. A command gave up while no node was listening |
| `bin/fault-run`, with 300K rows | 10604 | 16.6 | 25 | 366 | Ended by the check's time limit, 85 s after its last fault, with three queries running. 45 excuses |
| ...with long, heavy and appending analysts | 10605 | 11.4 | 25 | 156 | None. 20 excuses |
| ...with hostile, replacing and oversized ones, and TLS | 10606 | 13.0 | 25 | 225 | None. 25 excuses |
| ...with 100K rows | 10607 | 13.2 | 25 | 157 | None. 21 excuses |

No complaint came from the replies that had changed since `333c0b1c`, and the checkers were not altered. `10aea2d9`, which changes elections and the shell, came later and is not covered.

The longest wait, 163 s with seed 10607, spans a pause, a start on wrong folders that took 92 s, and a kill of all nodes that took 46. After those two outages, 22 and 15 s passed from the last node's start
to the call for an election, which was won in 2 s. The load was then at its highest. Earlier in that run it took 9 and 17 s. That wait was not traced further.
The delays are more and longer than those of `c565e7d2`. We count them under [starved processors](../bugs/starved-processors.md), but the two builds were not compared under one load.

Of 38 reproductions, 11 passed beside the runs, and 25 were not reached in time. Those then ran for the first time, on freer cores, and passed. The other two are not passes:

- That of a damaged spill printed two equal answers, and was stopped by our limit of 177 s, two seconds later, before it had exited.
- That of components beside a rebuilt view was stopped after 58 s, when the time for reproductions ran out. It had printed nothing.

### Its complaints and excuses

- **25 are delays of over a minute, which break P4 and P42.** In 20, no new query completed for 61 to 119 seconds, during which two to eight faults fell. In five, a query that met many faults reported 64 to 111 seconds lost in one recovery.
  The second checker excuses nothing, and its faults often come under ten seconds apart. The check before, which had no build beside it, had three such delays. Whether the build explains all of the rise was not measured.
- **Two are commands that gave up while no node was listening,** just after every node was killed. That is as documented.
- **Three are queries that were still running when the check's time limit ended one run of `bin/fault-run`.** They were at most 13 seconds old, and advancing. That run had made all its faults, but not all its undisturbed repeats.

The 111 excuses were all for delays under promise 4. Each met other faults, which the checker lets explain 28 to 584 seconds. So the runs do not show that promise 4 holds for them.

| excused | seconds |
| --- | --- |
| the time added to a lineage query | 61, 61, 116, 120, 136, 258, 300, 300, 310, 313, 342, 362 |
| ...to one of components or shortest paths | 62, 64, 75, 87, 96, 98, 102, 106, 118, 124, 127, 127, 137, 144, 156, 190, 259 |
| ...to one of oversized state | 69, 78, 96, 113, 140, 144, 157, 226 |
| ...to any other | 61, 64, 65, 66, 67, 67, 70, 74, 75, 79, 80, 81, 81, 89, 91, 95, 100, 110, 110, 113, 116, 130, 130, 134, 152, 162, 171 |
| one recovery, as the query reported it | 61, 61, 62, 62, 63, 63, 64, 65, 65, 66, 67, 67, 68, 68, 69, 69, 72, 75, 92, 92, 92, 93, 93, 93, 97, 143, 143, 145, 150 |
| the time that a query was seen recovering | 60, 63, 65, 65, 65, 67, 68, 70, 71, 74, 80, 83, 85, 107 |
| the wait for a new answer after one fault | 63, 73, 82, 163 |

`bin/fault-run` also counted four recoveries that it could match to no fault by their times. Each names a node that went silent. They were not traced.
The second checker does not compare a query's time with an undisturbed one. It allows a node to exit with code 70 while its disk gives errors, which happened four times.

Data sets had a few million rows at most, and no run filled a disk. Of 38 reproductions of mended bugs, 36 passed, and two were stopped by time limits. Scripts for single promises, such as those on full disks, ran only in earlier checks.

## Runs, segments and small queries

Someone who wrote none of the new data path checked it, on four cores of an overloaded machine. These runs were short, and their data sets small.

| check | commit | seed | faults | queries | complaints |
| --- | --- | --- | --- | --- | --- |
| history | `7de9f703` | 9400 | 9 | 578 | Seven, from an oracle that took parallel edges for two voters. Once mended, it agreed with `d8849938` on a graph of that shape |
| `bin/fault-run` | `7de9f703` | 9401 | 8 | 168 | Five, from a client that still expected clustering to lower `loaded_rows`. Seven delays of up to 147 s were excused by other faults |
| history | `b0f3fd20` | 9402 | 10 | 471 | None |
| upgrade from `d8849938` | `b0f3fd20` | 9403 | 5 | | None, in 515 comparisons |
| `bin/fault-run` | `be495357` | 9404 | 8 | 353 | None, and no excuses |

Four loads of 8 million rows met damaged blocks, deleted blocks, a destroyed node and a killed leader. Each stored the count and sums of an undisturbed load.

- **Empty blocks were stored as staged.** Reading found this. A relation with no rows is not clustered, so its data set named files that no backup kept. A closed load now leaves empty blocks out.
- **A load can take about 27 s to fail on full disks,** where the manual says ten. Its clustering failed after 6.5 s, and the commit then waited its 20 s for copies of the blocks. It has [since been mended](../decisions/faster-loads.md#full-disks).

**The changed tests.** `ArrangementTest` had compared only one column, and now compares whole rows. Four of the leader's tests had moved to indexes with copies, so two now have
counterparts without. The drills' longer wait for a load only sets a case up.

`HOST_LOST_IN_COMPONENTS_AND_ALL_IS_REPORTED` is weaker than it was: it cannot see a crash that makes the stages after the flood slower. On six seeds a crash changed those by -3 to +9 s.
With no crash at all they changed by -14 to +27 s, so one pair of runs cannot judge them. `FLOOD_AFTER_A_CRASH` bounds their input instead, and the drill now requires its crash to come before them.
We tried comparing whole runs on 28,000 separate edges, whose cells are the same in every run. Three seeds passed, and the fourth reported 27.1 s of a delay of 28.0.
Its stages after the flood differed from their twins by -1.4 to +2.5 s, so that may be noise. The drill was not added.
`SMALL_QUERIES_LOSE_FRAMES` accepted stages on any seed whose deaf node led, since a deaf leader cannot hear a small query's outcome. Every seed now deafens another node first, and requires small answers.

**Two more runs of the history check,** at `4c4e0964`, on four cores that simulations shared. Every answer was exact. Seed 9501 had 8 faults and no complaint. Seed 9500 had 5, and two queries reported 78 and 66 s lost to one crash.
We traced the first. It had redone its work after about 22 s. The rest accrued while it ran, as a node was added and another drained: `HistoryRecorder` charges an uneven placement to the last fault until no partition has yet to move, whatever
made it uneven. This is open.
