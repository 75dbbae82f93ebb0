# Checking release 0.2 from outside

**Overtaken.** [The check of 0.3](check-of-0.3.md) is later.

The release was checked twice, before and after its last tuning, each time by someone who wrote none of the engine. Neither check found a wrong or partial answer, or a loss of acknowledged data.
[The list of promises](../../verification/promise-list.md) has the verdicts. Other records have [the check on separate machines](release-0.2-on-machines.md) and [the timings of sick nodes](sick-nodes-in-0.2.md), one row of which misses its limit.

## The last check

**On `b03a0723`, no checker complained in 101 faults and 1,584 queries.** The table also has every run that was made while the code was still changing.
The runs had seven cores, one run at a time, and other work kept the machine's load between 17 and 135 on 32. No seed was run twice.

| run | commit | seed | faults | queries | most seconds to a new answer | most `lost_seconds` | complaints |
| --- | --- | --- | --- | --- | --- | --- | --- |
| history: a trial with short pauses | `684b5c23` | 9820 | 6 | 209 | 4 | 4 | The steps of a refresh |
| history: a trial of the new faults | `684b5c23` | 9821 | 13 | 212 | 10 | 17 | None |
| history: every client, 3 million rows | `4e3d33af` | 9823 | 35 | 566 | 12 | 27 | The rows of a restore |
| `bin/fault-run`: racks, TLS | `4e3d33af` | 9824 | 20 | 502 | 10 | 50 | None, with 8 excuses |
| history: large queries, 6 million rows | `dfc3d851` | 9825 | 31 | 234 | 12 | 16 | A command that gave up |
| history: stopped, since the code had changed | `4778962c` | 9830 | 7 | 166 | 5 | 9 | None so far |
| `bin/fault-run`: racks, TLS | **`b03a0723`** | 9831 | 15 | 213 | 13 | 44 | None, with 9 excuses |
| history: every client, 4 million rows | **`b03a0723`** | 9832 | 71 | 1,178 | 40 | 53 | None |
| history: refresh, tags, lookups | **`b03a0723`** | 9833 | 15 | 193 | 17 | 15 | None |

The last three runs include 5 moves, 29 refreshes, 84 readings of tags and 308 lookups. One of their faults is the adding of a node, and three are drains.

- **The excuses.** On the last commit, nine queries took 71 to 214 s longer than without faults. Five of them were lineage. Each met several faults, which came about every 20 s, so the run does not show that promise 4 holds for them.
- **The steps of a refresh** were taken for queries that nobody had submitted. The checker now learns their ids from the refresh's status.
- **The rows of a restore.** A data set of 92,749 loaded rows came back with 88,131, which are exactly its distinct rows. The checker now demands that number, and still compares the rows themselves.
- **A command gave up** after 3 s while every node was down, although `ACCRETE_PATIENCE` was 120. P39 has always said that it waits only 2 s if nothing listens, but the shortened manual had lost that sentence. It is back.
  The checker now repeats such a command, and complains unless every node had been killed.
- **Five recoveries "followed no fault"** in seed 9824. All name the leader that the first fault killed. The one that we read is dated half a second before the kill, probably from its last heartbeat.
- **The first check's slow refresh did not return.** Every refresh ended, and the longest took 113 s among faults.

The adapted history checker had been lost again, so this one also began from the original 19 checks. It gained refreshes of graph programs, a reader that must find saved relations in step with their input, tags, lookups after appends, moves,
a node that runs for a tenth of the time, and a link of 20 Mbit/s. A stored row may show fewer times than it was loaded, but at least once. Each of its 20 checks noticed a doctored copy of seed 9821's record.

It did not replace or drop a simulation's snapshots, and no command ran during a move. No run cut the power, filled or slowed a disk, changed a clock or upgraded a cluster. The reproductions of mended bugs were not run again.

The list of promises had left out four that the manual makes: moves, Slurm jobs, the status without a quorum, and `why`. They are now P145 to P148.

## The first check

It had 150 faults and 4,753 queries, and found one bug, in the list of queries.

### What the history checker gained

The *history* checker is in Python, and is not part of this repository. It gives each node a network namespace. The copy that [the previous check](check-of-the-safe-defaults.md) extended was not at hand,
so this one began from the original 19 checks. It therefore did not destroy two hosts, or run `recover`. It gained five checks and these requests:

- **Refresh.** One client saves three of ten programs over a graph, appends edges and sources, and refreshes. Another appends a simulation's snapshots in any order, replaces and drops them, and refreshes
  three programs, of which one reads another's result. Results are compared with algorithms in Python, or for `gadget4-trees` with a fresh run. Some refreshes are cancelled.
- **Atomicity.** A third client reads those saved relations beside their input at random moments. It must be refused, or find them in step.
- **Tags** are read again after later changes.
- **Small queries** ask about vertices with a skewed choice, just after appends and replacements that change their answers.
- **Moves.** Every node is killed and returns at a new IP address, sometimes with one disk empty, old or damaged.
- **Uploads** of 16 files, whose blocks are kept on one host. These came late, and only two were compared.

It allows two things that the original did not, and both are documented. A stored page or a backup may leave out a duplicate. A command that exits because no node listens is repeated, if every node was down then.

### The runs

Other work kept the machine's load between 60 and 330 on 32 cores, and these runs shared eight of them. No seed was run twice.

| run | commit | seed | faults | queries | most seconds to a new answer | most `lost_seconds` | complaints |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bin/fault-run`: racks, TLS | `1c0a78ae` | 9801 | 15 | 371 | 10 | 50 | None, with 15 excuses |
| history: a first trial | `1c0a78ae` | 9800 | 12 | 80 | 16 | 14 | The list; one mistake of the checker |
| history: refresh and tags | `1c0a78ae` | 9802 | 55 | 1,215 | 35 | 19 | The list |
| history: every client, moves | `071d74b6` | 9803 | 29 | 2,368 | 8 | 24 | The list; a slow refresh; three mistakes of the checker |
| history: three trials at once | `c53189c1` | 9811 to 9813 | 12 | 67 | | | None |
| history: refresh, tags, moves | `21e833f2` | 9804 | 27 | 652 | 49 | 53 | None |

They include 9 moves, 98 refreshes, 33 changes to snapshots, 266 readings of tags and 1,322 lookups. The excuses are for delays that other faults can explain, so the runs do not show that promise 4 holds for those queries.

- **The list.** `GET /queries` showed a complete step of a refresh with no outputs, while its own status had them. That breaks P30. `3827f02d` fixed it, and the last run agrees.
- **A slow refresh.** One had not ended 240 s after the faults stopped, which breaks P43. The same program's earlier refreshes took 12 to 66 s. Six more clusters had just started on the same cores, and a trivial query slowed from 0.8 s to 7 s.
  Starvation is the likely cause, but the record did not have the step's progress, so a hang is not ruled out. It now has that, and all 21 refreshes of the next run ended.
  Seeds 20,000 to 20,091 of the drill `FAULTS_IN_REFRESHES` later found no hang in 552 refreshes, each with a fault. Starved stages [could begin one epoch after another](../bugs/delay-taken-for-a-lost-message.md), which may or may not have been the cause.
- **The checker's mistakes.** It named a version for a data set that did not exist yet. After a move, it looked for drained nodes under their old addresses, and left two commands with only those. It expected a cancelled refresh to skip nothing.
  The statuses show that the two drains that we examined took 30 and 47 s.
- **One run went wrong.** `bin/fault-run`, seed 9810, had two cores at a load of 330. After every node was killed, they took 20 s to start and a minute to join, and the harness gave up. Its record was not checked.

### Reproductions of mended bugs

Of the 60 scripts for lost data, wrong answers and slow recoveries that take under ten minutes, 58 passed, on `1c0a78ae`, `071d74b6` or `21e833f2`. Those that speak plain HTTP were given bound tokens and versions.
Others were given seven hosts so that two are workers, `--copies 2` so that a last copy is still the last, or today's names of stages.

- `backup-marker-link-empties-any-file` first reported that two files were emptied. They were a load's staged blocks, which go by themselves before any backup is asked for. It passes when it waits for that.
- Two scripts restore old coordinators by deleting `last-seen`, which `recover` has replaced, so they cannot set their cases up.
- The two scripts that damage a spill file found none. They now damage or truncate the large files of the store during the query, and pass.

### Were the changed tests as strict?

| commit | finding |
| --- | --- |
| `d2d1ea06`, two versions of a helper | **Weaker, and mended.** It passed [one kind of restart](../bugs/cuts-taken-for-a-restart.md#the-same-with-two-versions-of-a-helper) that the old checker caught. Seed 379 still passes on that commit with the mended checker. |
| `1c0a78ae`, `CoordinatorsTest` | Stricter. It leaves out only files that go by themselves, and the wrong coordinators now reach the ids of the workers' tables. |
| `8652e486`, a link to a dead node | It only adds a test. A sick node also passes a checkup whose partner is silent, which can cost time but no data. |
| `db954c28`, staged files | It only adds tests. Reports, answers to offers and confirmations all ask whether the file was synced, and a late sync first reads the file from the device and renews its parity. We found no gap. |
