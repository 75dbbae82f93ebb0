# Loads on 64 machines

**Overtaken.** [Later loads ran on 200 machines](../decisions/loads-on-200-machines.md).

## The question
On one machine, [loads as tasks](../decisions/loads-as-tasks.md) pass the drills. Four nodes on shared cores cannot say what happens when 64 makers pull from 64 sources
over links that cost 9 ns a byte, with a few slow machines among them. Does a load come within twice the limit, what does it wait for, and what does a lost machine cost?
64 machines of 2 cores are the fewest that have slow machines, and as many rows on each as the full size.

## The answer
**The forest's load is acknowledged after 186 s, where `4719ff91` takes 465. That is 2.6 times the limit of 72 s, and 3.9 times until the last copy is at home.** Until the acknowledgement the machines now wait for 8% of the
pass, and not for 48%. What is left is processor time, a third of it for sending, and then one slow machine that takes its copies.

The machines were virtual, with 2 cores and 8 GB. Nodes ran with `--threads 2 --memory 6G` and TLS, on 9.6 billion rows from seed 6107, through `bin/benchmark series`. All runs used the same machines, one after another,
and each figure is from a single run. One thread sent 92 to 99 MB/s, all to all. A byte cost 7 to 8 ns at its two ends.

| build | staged, s | acknowledged | last copy | times the limit | waiting between the first two, % | bytes sent a row | MB written by each |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `4719ff91` | 49 | 465 | 465 | 6.5 | 48 | 68 | 15,106 |
| tasks, `559acc9b` | 49 | 369 | 369 | 5.5 | 52 | 54 | 11,033 |
| with slow nodes spared and stand-ins, but staged on only 31 machines | 94 | 262 | 324 | 4.5 | 27 | 55 | 11,042 |
| staged on all, `2dc4e70a` | 48 | **186** | **283** | 3.9 | 8 | 55 | 10,938 |
| the same, with a machine lost for good at 100 s | 49 | 201 | 261 | 3.6 | 8 | 56 | 11,310 |

The lost machine cost 15 s until the acknowledgement, which is within the spread that slow machines cause, and one epoch. Shortest paths were exact over the third load, in 147 s, and over the last, in 115 s on 63 machines.
No machine was lost in them, their limit is 22 s, and the build did not yet [wait out silences](../decisions/remedies-that-cost-less.md).

The realistic universe then loaded on those 63 machines in 108 s, and 118 s until the last copy. Its limit is 35 s. It sent 21 bytes a row, and no query checked it.

The fourth run, in the kernel's counters:

| phase | seconds | computing, % | sending | on disk | upkeep | stolen | waiting | MB sent by each |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| generating and staging | 48 | 53 | 5 | 1 | 8 | 8 | 25 | 2 |
| the pass | 137 | 22 | 34 | 8 | 12 | 16 | 8 | 7,814 |
| the last copies | 98 | 0 | 6 | 2 | 3 | 8 | 82 | 464 |

## What stands in the way of twice the limit
- **Staging does not overlap the pass.** The generator takes about 170 ns a row, and nothing is sent meanwhile. The limit assumes that sending starts at once.
- **Sending costs more than the limit allows for.** It takes 93 processor seconds on each machine, which is 12 ns a byte with TLS. A machine sent 75 to 90 MB/s once copies were flowing, and about 40 during the first 45 s, when it only pulled and its JVM was still compiling.
- **Makers were short of memory.** On the machine that we profiled, 11% of the processor time went on packing sorted rows into runs that were merged again at once.
- **The last copies wait for the slowest machine.** One lost 55% of its processors for the whole run, and took its copies from the stand-ins for 98 s more. Every part had three copies meanwhile.
- **Staging leaves machines idle,** for 25% to 39% of their time. We have not traced that. The leader was the least idle machine in both runs.

## On one machine
These are of `5ab765d4` and `4719ff91`, in turns on 32 quiet cores. The small loads are whole commands against four fresh nodes of four threads: the median of three runs, and their range. The generated ones are of `4047323c`.

| seconds | `4719ff91` | tasks |
| --- | --- | --- |
| a file of 100 rows | 0.99 (0.97 to 1.13) | 1.19 (1.10 to 1.37) |
| of 20,000 | 1.29 (1.17 to 1.34) | 1.39 (1.29 to 1.43) |
| of a million | 1.44 (1.26 to 1.68) | 1.59 (1.59 to 1.65) |
| generating 100,000 | 1.60 (1.44 to 1.62) | 1.81 (1.49 to 1.95) |
| generating 100 million | 7.9 (6.6 to 10.8) | 8.5 (7.0 to 11.4) |

**So small loads are 0.1 to 0.2 s slower, where they should be no slower.** We have not traced it. A command that only printed an error was 0.05 s slower too.

Twenty nodes were stopped and continued by a seeded schedule, in a single run. The universe's load took 1.02 times as long as when calm, the forest's 1.02, and shortest paths 1.35, with equal answers.

One node of 448 MB with four partitions loaded 120 million rows in 53 s, and in 83 s with its page cache cut to 150 MB. With ample cache `4719ff91` took 42 s, and a third less processor time:
a maker that is so short of memory sorts each slice in several runs, so it merges twice. Slices that follow the memory would mend that.
