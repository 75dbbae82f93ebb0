# What one crash costs each kind of long stage

**These runs do not show promise 4.** With a core for each node, one crash cost an ordering at most 42 reported seconds. An index build lost 102 before [a fix](../bugs/backups-merge-after-a-crash.md), and nothing measurable after it.
A flood lost about 48, which is little slack, and [a second crash in it](../bugs/flood-restores-slowly.md) reported 133. The other five kinds have only [the first runs](#the-first-runs-on-one-shared-core), in which they lost under 45. The early crash of an index build has never been run.

## With a core for each node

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
