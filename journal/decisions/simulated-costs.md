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
| a unit of a worker's work | 150 ns | chosen, and kept because a load's computing came within 10% of the real one's |
| a host runs a slow machine in slices | every 100 ms | fitted to the rounds below. With 40 ms they took 42 and 55 ms, and with 125 ms they took 128 and 130 |
| any other message or wake-up | 10 µs | a guess |

| with no node running | measured | model |
| --- | --- | --- |
| an empty round through the grid | 78 ms | 101 |
| a round with a layer of shortest paths | 117 ms | 102 |
| all to all, for each machine | 73 MB/s | 48 |

`CostModelTest` repeats both comparisons in a few seconds.
