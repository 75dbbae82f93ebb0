# What one crash costs in 0.3.0

**Promise 4 is still missed in the known cases, and only the load has become cheaper.** Every query had the digest of its run without a fault.

## On real processes

Three nodes of one thread each had a core of a busy machine. The data was the deep forest. A node was killed, and started again five seconds later. Each figure is of one run.
The loads ran on `517bf4b4`. The queries also had [the first change to `lost_seconds`](../decisions/what-a-crash-is-charged.md), which does not affect a node that returns.
*Slowed* nodes ran with `-XX:TieredStopAtLevel=1`, and interpreted the tables and most of the runtime, as in [the earlier runs](cost-of-one-crash.md). That makes components about 30 times slower.

| work | million rows | seconds with no fault | the crash | the client waited longer | `lost_seconds` | before |
| --- | --- | --- | --- | --- | --- | --- |
| a load, slowed | 34 | 76 | the leader, at 38 s | 28 | | 65 |
| | | | another node, at 61 s | 37, and 28 in a second run | | 70 |
| | | | the same, and it stays away | 28 | | |
| components, at full speed | 100 | 19 | a worker, at 9 s | 27 | 25 | |
| | | | the leader, at 11 s | 29 | 17 | |
| components, slowed | 48 | 280 | the leader, at 126 s | 46 | 66 | 12 to 64 |
| | | | two workers, at 168 and 219 s | **99** | 49, **92** | |
| components in 400M, with only the first compiler | 60 | 102 | six, 40 s apart | **284** | 35, **78**, 38, 39, 35, **66** | |

- **The load** was held up while the node was away, and 14 of its 49 blocks were made again before it returned. The rest seems to be tasks that began again, which take about 10 s each on such code.
  When the node stayed away, all 49 took 18 s. That run was on `f8d00c91`, and the load then had only two copies to make.
- **At full speed** the flood was too young for checkpoints, so it began again on two nodes. We had too little disk for a flood of minutes.
- **The two crashes** stopped the flood for 34 and 42 s, while the new owners [restored their partitions](../bugs/flood-restores-slowly.md).
- **In 400M** the state was spilled. Restoring took up to 26 s, and hardly any partition returned between the second crash and the last. So the one node that was never killed worked for 84% of the time, and the others for 30%.
  The simulator's drill of [this case](../bugs/crashes-with-spilled-state.md) passes, on five nodes.

A spilled recursion of 159 million facts, at full speed, took 90 s with two crashes and 80 s with none. The second run had warmer code, and reported 11 and 19 s. Orderings and index builds were not run again.

## In the simulator

`CRASH_ON_STARVED_PROCESSORS` was played with its crash and without it. The three queries ended 69, 80 and 68 s later on seed 1, and 135, 130 and 118 s later on seed 2.
On seed 2 the stages stood still for 13 s. The node was back after 5 s, but got its first partitions after 63 s and the next after 126 s. No remedy was tried beyond [the earlier ones](../bugs/starved-processors.md).

## On separate machines

The loss that [cost lineage 62 s](../decisions/cost-of-a-loss.md) on 200 machines [now costs about 5](200-machines-with-less-work.md#what-a-lost-machine-cost), so that case has left the known issues.
