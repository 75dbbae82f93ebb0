# Loads on 64 machines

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

Shortest paths over the third of those loads took 147 s with no machine lost, and were exact.

The last of those runs, in the kernel's counters:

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
