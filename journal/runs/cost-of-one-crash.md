# What one crash costs each kind of long stage

**Overtaken in part.** [Loads](../decisions/loads-as-tasks.md) and [large stages without recursion](../decisions/stages-as-tasks.md) now run as tasks, and recover in another way. [Loads and components were measured again](cost-of-one-crash-in-0.3.md) for 0.3.0.

**These runs do not show promise 4.** On `d16884d6`, one crash cost five kinds of stage under 45 seconds. A late crash cost an index build 73, for which there is now [a fix](../bugs/long-seal-without-a-checkpoint.md),
and a crash cost a load 65 and 70. An ordering's early crash is near the limit, and [a second crash in a flood](../bugs/flood-restores-slowly.md) reported 133 on an earlier build.

## All eight kinds, on `d16884d6`

A tester that wrote none of the code ran the release on three nodes of one thread and 700M, each pinned to a core. A script ran the programs of `LongStage`, and killed a node at 12%, 50% or 87% of the stage.
The victim was the leader in the middle, and another node otherwise, and it was started again after five seconds. Every answer had the digest of its run without a fault.

All nodes ran with `-XX:TieredStopAtLevel=1`. In the kinds marked *, the tables and much of the runtime were also interpreted. Each figure is of one run on a busy machine, and differences are uncertain by up to 45 seconds.
Each cell has the seconds by which the client waited longer, and then `lost_seconds`.

| kind | million rows | seconds in the stage | early | middle | late |
| --- | --- | --- | --- | --- | --- |
| load*, which reports no loss | 34 | only 93 | not run | **65** | **70** |
| index build* | 64 | 235 | 55, **157** | -45, 23 | **73**, **103** |
| count in slices | 6 | 184 | 14, 21 | 29, 23 | 12, 23 |
| flood* | 48 | 233 | not run | 12, 49 | 42, **75** |
| spilled recursion | 6 | 190 | 14, 17 | 27, 14 | 18, 31 |
| ordering* | 64 | 225 | 39, **67** | 25, 36 | 15, 30 |
| seal | 64 | 184, of which 125 were sealing | 13, 22 | 3, 37 | -18, 21 |
| refresh | 6 | 212 | -7, 3 | 7, 4 | 24, 5 |

The report was below the wait in four cells, by up to 19 seconds, which single runs cannot settle. The node that had returned often worked alone for the last 25 to 55 seconds, and in the spilled recursion and the refresh that time went unreported.
A fixed loop timed the cores throughout most runs. At equal speed, the loads lost about 53 and 58 seconds, and the ordering's early crash about 59.

## Earlier runs, with a core for each node

Three nodes of one thread, with 700M each, or 512M for the index build. Each was pinned to a core. The input was loaded at full speed as the data set `edges-ROWS`, and the nodes were then restarted with slowed code.
`bin/benchmark --cluster DIR --scenarios crashes --loss crash --programs KIND --rows ROWS` made the runs. Those marked * ran the same programs and faults from a script. The query's status was read every two seconds.

- **The code was slowed.** All nodes ran with `-XX:TieredStopAtLevel=1`. The packages `runtime`, `core.table`, `core.columns` and `core.memory` were interpreted. For the floods of 48 million rows, `core.memory` was compiled, and of `runtime` only `state`, `operator`, `exchange`, `output` and `recovery` were not.
- **The machine was busy, and each figure is of one run.** Without a fault, the same flood took 231 and 271 seconds. Tests also ran on the nodes' cores during a few runs. So differences of under 50 seconds are not certain, and two late crashes missed their stage.
- **Builds.** Each had the changes up to the commit that is named, but most lacked others' unrelated commits that now lie beneath it.
- Every query that ended had the digest of its run without a fault, but for the last index build, whose digest was not compared.

| kind, million rows | build | seconds in the stage | crash | the client waited longer | `lost_seconds` |
| --- | --- | --- | --- | --- | --- |
| ordering, 20* | `abf34d95` | 66 | middle | 36 | 33 |
| | | | late | 33 | 30 |
| ordering, 56* | `abf34d95` | 172 | middle | 12 | 11 |
| ordering, 64 | `26661188` | 257 | early | -14 | 42 |
| | | | middle | 4 | 28 |
| | | | late | missed | |
| flood, 20* | `abf34d95` | 135 | middle | 4 | 40 |
| flood, 48 | just before `26661188` | 231 | middle | **64**, at the fixpoint | **62** |
| flood, 48 | `455c4458` | 271 | early | -15, at the fixpoint | 30 |
| | | | middle | -25 | 51 |
| | | | late | missed | |
| | | | in the seal, after the early one | stopped | **133** |
| flood, 48* | `babe0c42` | | 30 s into the seal | about 35, in the seal | **79** |
| index build, 60 | `c91167a8` | 220 | middle | **102** | 42 |
| | | | late | 36 | 43 |
| index build, 60* | `bb668ea5` | | middle | -16 | 13 |

The flood's 48 seconds come from its count of facts: in the 64 seconds after the crash in the middle, it derived what takes it 16 before and afterwards.

### What the traces showed

| kind | cause | state |
| --- | --- | --- |
| ordering | [The last checkpoint waited for the seal, and a node that was back stayed idle.](../bugs/node-idle-through-a-seal.md) | fixed |
| ordering | [The first checkpoint was whole only after 51 seconds.](../bugs/first-checkpoint-comes-late.md) | changed, and the ordering was not run again |
| ordering | [The report ended before the repeated pass did.](../bugs/copying-is-misreported.md) | fixed |
| flood | [Every node sealed again.](../bugs/flood-repeats-its-seal.md) | fixed |
| flood | [Restoring and copying grow with the state.](../bugs/flood-restores-slowly.md) | open |
| index build | [Two nodes did all the backups' merges.](../bugs/backups-merge-after-a-crash.md) | fixed |

The ordering's losses of 69 and 82 seconds below did not recur with a core for each node, even before the fixes. So we cannot say which of these causes they had.

## The first runs, on one shared core

`bin/benchmark --scenarios crashes --loss crash --nodes 3 --threads 1 --programs KIND`, with 512M or 700M a node. The seal had one partition on each node.
The victim is killed, and started again after five seconds. It is the leader in the middle of a stage, and another node early and late.

- **The three nodes and the client shared one core.** So a node's absence costs nothing, and starting it again costs the others some seconds.
- **The code was slowed,** to keep the data small. All nodes ran with `-XX:TieredStopAtLevel=1`. The flood's stores were interpreted, and so were the tables and the whole runtime in the load, the index build and the ordering.
- **The machine was busy, and each figure is of one run.** Five runs with a crash were quicker than without, by up to 49 seconds, so no smaller difference is certain.

The slices and the first refresh ran on `b8bc82e3`, and the rest with [the fix to seals](../bugs/crash-repeats-a-seal.md).

Each cell has the seconds by which the client waited longer, and then `lost_seconds`.

| kind | million rows | seconds in the stage | early (12%) | middle | late (90%) |
| --- | --- | --- | --- | --- | --- |
| load, which reports no loss | 12 | 265 | 37 | 27 | -49 |
| index build | 34 | 477 | missing | missing | missing |
| count in slices | 5 | 194 | 15, 24 | 20, 26 | 10, 20 |
| flood | 51 | 203 | **74**, 56 | 34, **77** | -37, 23 |
| flood, again | 56 | 237 | 14, 47 | **60**, **111** | -26, 42 |
| spilled recursion | 1.9 | 217 | 28, 33 | 12, 33 | 21, 38 |
| ordering | 17 | 214 | missing | **69**, **76** | **82**, 56 |
| seal | 22 | 207 | 37, 33 | 16, 39 | 7, 24 |
| refresh | 2.5 | 211 | -21, 13 | 43, 23 | 17, 8 |
| refresh, again | 2.8 | 293 | 10, 16 | 7, 28 | -27, 2 |
