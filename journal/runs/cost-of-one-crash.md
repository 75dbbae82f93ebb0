# What one crash costs each kind of long stage

**These runs do not show promise 4.** A load, a count in slices, a spilled recursion, a seal and a refresh lost under 45 seconds to each crash. An ordering and a flood lost over a minute. Four runs are missing, for lack of time.
Every query's answer had the digest of its run without a fault. Of a load, only the count of rows was compared.

## How they were run

`bin/benchmark --scenarios crashes --loss crash --nodes 3 --threads 1 --programs KIND`, with 512M or 700M a node. The seal had one partition on each node.
The victim is killed, and started again after five seconds. It is the leader in the middle of a stage, and another node early and late.

- **The three nodes and the client shared one core.** So a node's absence costs nothing, and starting it again costs the others some seconds.
- **The code was slowed,** to keep the data small. All nodes ran with `-XX:TieredStopAtLevel=1`. The flood's stores were interpreted, and so were the tables and the whole runtime in the load, the index build and the ordering.
- **The machine was busy, and each figure is of one run.** Five runs with a crash were quicker than without, by up to 49 seconds, so no smaller difference is certain.

The slices and the first refresh ran on `b8bc82e3`, and the rest with [the fix to seals](../bugs/crash-repeats-a-seal.md).

## Results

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

## What is left

- **The ordering's losses were not traced.** It handled no rows twice, so the crashes probably fell in its seal. In a traced run of a quarter of the size, the new owners inherited seven of eight parts, and the crash cost 13 seconds, with 21 reported.
- **A flood that lost its leader reported over a minute both times,** and its stage took 60 and 85 seconds longer. In the second run, rows that were handled again explain only five seconds. This was not traced.
- **A flood's rewind scans all its slots in one step.** With interpreted stores, that took over ten seconds. In the second early crash, the rows that were handled again come to 42 seconds.
- **`lost_seconds` was below the client's figure** in some runs, by up to 26 seconds. That is within the noise, and did not recur where a run was repeated. A quiet machine must settle it.
