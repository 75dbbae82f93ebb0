# Runs on eight machines

**Overtaken.** [The next runs on eight machines](eight-machines-with-fewer-passes.md) are of a later build.

**The question.** Do the run format and the three new plans hold at 150 million rows for each machine of 2 cores and 8 GB? The format cannot change afterwards.
One machine cannot answer that: it lacks the disk for three copies of 1.2 billion rows, its page cache holds everything, and its bytes and hops cost almost nothing.

## The runs

Eight virtual machines, `--threads 2 --memory 6G`, TLS, 1.2 billion rows, seed 4201. Each figure is one run, and each build had other machines, whose processors can differ twofold.
A load is timed until its last copy exists. The figures of `d8849938` were taken earlier, with two copies and a plain load.

| seconds | `d8849938` | `49617126`, `--cluster-by` | `3d3c071e` | `05aab336` |
| --- | --- | --- | --- | --- |
| loading the universe | 23 to 32 | 112 | 87 | 78 |
| lineage | 329 | 33 | 36; a repeat 9 | 30 |
| loading the forest | 52 to 56 | 139 | 147, 158 | 154, 112 |
| deep paths | 134 | 56, 52 | 36 | not read |
| deep components | 541 | not done in 240 | 173; **200 with a worker lost** at 109 s | 192 |

At `05aab336`, `bin/benchmark` found lineage and components exact by their independent answers. We gave the machines back before its run of paths had printed.
The earlier runs were only compared with each other, and their digests agreed, with the loss too. One healthy node started 16 threads for speed tests in those ten minutes.

## What they showed

**One machine had hidden the main cost.** At `49617126` the flood took 225 s and 126,000 hops, and paths 28,000 hops. Each node sent about 20,000 segments a second, of 1 KB, and its workers got only 55 to 60% of a core.
Over 60% of their own time went on random reads of a 2 GB index. [Holding rows back](../decisions/state-beside-the-index.md) and [a wider frontier that is absorbed in hash order](../decisions/flood.md) brought the hops to 5,800 and 4,500.
We suspected the format, and considered putting narrow rows in one cache line. [That would save at most 80 ns](../decisions/runs.md) of the 1,750 that a fired edge then cost, so the format stands.

**Much of the gain has moved into the load.** Paths gain almost nothing once the load is counted. A load passes 20 s, begins to checkpoint, and so writes its runs on two hosts and merges them on both: the forest's 17 GiB become 104 GiB of writes.

**Where the rest goes,** at `3d3c071e`:

| stage | seconds | sent | written |
| --- | --- | --- | --- |
| lineage: the counts, which begin to checkpoint when they are nearly done | 26 | 6.2 GB | 5.2 GB |
| lineage: the ancestors, in 4,000 hops | 6 | 0.3 GB | 0.2 GB |
| components: the first flood | 73 | 32 GB | 33 GB |
| components: the cells' members and links | 59 | 26 GB | 46 GB |
| components: the further levels | 12 | 3 GB | 3 GB |
| components: the answer | 29 | 11 GB | 30 GB |

## On one machine

`bin/benchmark --rows 100M --nodes 8 --threads 2 --memory 1500M --tls --loss none --runs kept --seed 4202` on 32 quiet cores, three runs of each build in turns. Every answer was exact.

| seconds | `d8849938`: load | first run | repeat | `29e0a16c`: load | first run | repeat |
| --- | --- | --- | --- | --- | --- | --- |
| lineage | 3.7, 3.1, 3.0 | 13.2, 11.2, 10.9 | 4.7, 4.1, 3.5 | 6.6, 6.7, 6.6 | 6.2, 5.9, 6.4 | 2.6, 2.2, 2.4 |
| deep paths | 3.5, 3.7, 3.2 | 7.5, 6.7, 6.5 | 3.7, 3.9, 3.3 | 5.9, 5.8, 6.1 | 3.2, 2.9, 2.9 | 2.2, 2.1, 2.4 |
| deep components | 3.0, 3.4, 3.1 | 20.5, 20.8, 21.4 | 18.8, 18.7, 18.0 | 5.6, 5.9, 5.5 | 9.1, 8.7, 9.3 | 9.5, 7.7, 9.0 |
| power-law components | 3.0, 3.2, 3.0 | 4.4, 4.0, 3.6 | 1.6, 1.5, 1.3 | 5.1, 3.9, 4.0 | 3.3, 3.1, 3.4 | 1.5, 1.4, 1.4 |

At this size nothing spilled before, so first runs gain only twofold, and 1.3 times with their loads.

Shortest paths with a hub of 50 million edges (seed 4203, `be495357`) took 4.6, 4.9 and 4.4 s against 9.5, 7.7 and 8.3, and their repeats 2.8, 3.4 and 3.0 against 3.7, 3.4 and 3.7. The loads took about 6.2 s against 3.4.
