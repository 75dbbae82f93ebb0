# Simulated costs and speeds

**The problem.** The main job was tuned on eight machines, and [on 200 it mostly waited](../runs/where-the-time-goes-at-4719ff91.md). The simulator could not show that: its bytes were free, its agents
did not compete for processors, and its machines were equal. The only other way to see the waits cost 400 core-hours an hour.

**The decision.** `bin/simulate full-size` puts a `CostedProcess` between each node and its simulated process. Other seeds never meet it.

## The speeds

An independent review of `4719ff91` recorded, for an hour, the share of the wanted processor time that each of 200 machines got in each second. We keep a model of that record, and not the record.
A machine's score is a sum of five Gaussian AR(1) processes, one of which all machines share. Ten measured quantiles turn the score into a speed. We fitted the weights by trial.

| | measured | model, seed 1 |
| --- | --- | --- |
| mean speed | 0.79 | 0.79 |
| the speed that 12% and 2.5% of the seconds are below | 0.50, 0.25 | 0.49, 0.29 |
| correlation after 1, 10, 30 and 300 s | 0.87, 0.60, 0.35, 0.21 | 0.88, 0.59, 0.36, 0.18 |

The review's correlations of 0.75, 0.43 and 0.27 are near those of ten-second means, which are 0.77, 0.44 and 0.27.

**The record holds no pause.** No machine got under 5% in any second, yet nodes were evicted for 1.5 s of silence. So the model's pauses are put in, at the rate of the real load's evictions: six on 200 machines in 1,065 s.
The simulator therefore predicts what an eviction costs, and not how often one happens. Sick nodes and moves are not put in.

## The costs

| | value | source |
| --- | --- | --- |
| a packet, and a byte, at each end | 0.115 ms, 4.5 ns | measured |
| a byte written, and a byte merged | 2.7 ns, 7 ns | the real load's processor time over its bytes |
| a row that a pass serves, pulls or writes, with its bytes | 140 ns | added later, and chosen to match [the pass on 200 machines](loads-on-200-machines.md) |
| a unit of a worker's work | 150 ns | chosen, and kept because a load's computing came within 10% of the real one's |
| a host runs a slow machine in slices | every 100 ms | fitted to the rounds below. With 40 ms they took 42 and 55 ms, and with 125 ms they took 128 and 130 |
| any other message or wake-up | 10 µs | a guess |

| with no node running | measured | model |
| --- | --- | --- |
| an empty round through the grid | 78 ms | 101 |
| a round with a layer of shortest paths | 117 ms | 102 |
| all to all, for each machine | 73 MB/s | 48 |

`CostModelTest` repeats both comparisons in a few seconds.

## The simulator's table beside the real one

Each row is one run on 200 nodes of `4719ff91`, with this model on top of it. The simulator used seed 1, and lost no machine. Its finished queries were exact.
The unfinished rows were read from running simulations, as `--trace` now prints them. Reading changes the rounding, so a repeat may differ in its details.

| | seconds | epochs | evicted | sick | computing, % | sending | on disk | upkeep | stolen | waiting | bytes sent a row |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **the forest's load, 150M rows a machine** | | | | | | | | | | | |
| real | 1,065 | 49 | 6 | 14 | 7 | 19 | 2 | 4 | 11 | 57 | 96 |
| real, only the scatter | 796 | | | | 5 | 19 | 2 | 3 | 11 | 58 | 60 |
| simulated, **stopped unfinished** | over 758 | 43 | 2 | 26 | 9 | 18 | 1 | 0 | 14 | 57 | 74 |
| **the same, 50M rows a machine** | | | | | | | | | | | |
| simulated, steady machines | 73 | 1 | 0 | 0 | 30 | 43 | 12 | 0 | 0 | 15 | 80 |
| simulated, **stopped unfinished** | over 664 | 35 | 2 | 18 | 10 | 19 | 1 | 0 | 16 | 54 | 207 |
| **shortest paths** | | | | | | | | | | | |
| real, 150M rows, none lost | 262 | | | | 22 | 33 | 0 | 3 | 11 | 30 | 14 |
| simulated, 50M rows, steady machines | 85 | 0 | 0 | 0 | 33 | 18 | 2 | 0 | 0 | 46 | 13 |
| simulated, 50M rows, after a steady load | 198 | 15 | 2 | 8 | 10 | 11 | 1 | 0 | 13 | 65 | 21 |

**The simulator has the disease.** Its load begins an epoch every 18 s, where the real one began one every 22 s, and its machines wait for 57% of the time, as the real ones did. With steady machines the needless epochs are gone:
the one that remains places the partitions.

### Where they differ

- **The simulated load is sicker.** Neither noisy load had ended when we stopped it, after more than half an hour of our own time. The smaller one had sent its rows three and a half times over, so rewinds kept undoing its work.
  The real load finished. We did not trace the difference. Checkpoints of a few rows are mostly headers, and the simulator pays for those at full scale, which may make them lag more.
- **It finds sick nodes 2.6 times as often,** about half of them for their links. We did not trace that either. The seed drew only two pauses in that time, both on one machine, where four were expected.
- **Shortest paths waits more, and computes less.** A layer has about one simulated row for each machine, so there is little to do beside the slowest hop. Spinning is free, and acknowledgements are not counted.
- **No link breaks,** because the transport is not simulated. The real load had four breaks. Upkeep is missing too, since there is no JVM, and so is the leader's own work.
- **Generating and staging are not timed.** They took 79 s of the real load. A load that sorts while it stages gets that sorting for nothing.
- **Credit is coarse.** A window holds one simulated row, so it fills by chance, and not after a known length of pause.
- **Components and lineage were not compared.** The command offers them, but no run of either has finished.

At `0a714594`, where loads are tasks, the smaller noisy load took 63 s with 3 epochs, although its sorting is not charged. Shortest paths after it took 229 s with 15 epochs, and waited for 68%.

## What failed

- **Staging at full scale.** One block then stands for over 100 MB. Seven nodes were called sick in 40 s, where the real staging was quiet.
- **Tests of links in the queue of copies.** One chunk stands for over 2 MB, and tests that waited behind one measured 0.0 MB/s. They now share only the processors.
- **Sixteen disk threads that pay for their writes.** The disk's test waited for them, and five disks were called sick in three seconds. Writes are now paid for in the background.
- **All blocks at once.** Twenty nodes did not get through staging, since the client repeats a request after 4 s. The client now keeps one request open for each node.
- **One packet for each frame.** Shortest paths on 20 nodes then spent 12% on sending, where 200 real ones spent 33%. A frame of facts now pays for the packets that the transport's budget would have allowed.
- **Finer rows.** The simulator spends about 50 µs on a frame, and about two seconds on each second of 200 nodes. We gave up a scale of 5,000, which has three times the frames.
