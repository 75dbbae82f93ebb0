# Eight machines, with fewer passes

**Overtaken.** [The runs of release 0.2](release-0.2-on-machines.md) are of a later build.

**The question.** Loads write fewer copies of each row, components have lost a stage, and checkpoints begin later. Do those gains hold at 150 million rows a machine, and what does a loss cost now?
Is the answer of components bound by the disks? Does lineage over 500 million rows a machine fit? One machine has neither the disk nor the costs of bytes and hops to say.

## Half way

Eight virtual machines, `--threads 2 --memory 6G`, TLS, 1.2 billion rows, seed 4201, at `6cdfc00c`. Every run is listed. Their answers were compared only with each other, and the digests agreed, with the loss too.

| | seconds | processor seconds | GB sent | GB written |
| --- | --- | --- | --- | --- |
| loading the forest, until every copy exists | 127, 106 | 962, 756 | 53 | 76 |
| deep paths | 36, 39, 35 | 316 to 330 | 5 | 5 |
| deep components | 94, 89 | 808, 783 | 20 | 47 |
| the same, with a worker lost at 40 s | 136 | 1,011 | 37 | 62 |
| loading the universe | 76 | 522 | 34 | 43 |
| lineage | 26 | 221 | 4.5 | 3.3 |
| loading the realistic universe | 78 | 635 | 24 | 30 |
| its lineage | 34 | 310 | 3.8 | 3.1 |
| loading the universe with 4 billion rows | 261 | 1,788 | 79 | 184 |
| its lineage | 110 | 920 | 32 | 27 |

- **Components halved,** to a flood of 57 s, 19 s for the graph of cells and 18 s for the answer. The answer's stage used over half of all processor time that there was, so the disks alone do not bound it. A loss repeated the whole flood so far.
- **500 million rows a machine fit,** at a peak of 19.9 GB on the fullest disk. A row of lineage costs 1.25 times as much processor time as at 150 million. No machine was lost in that run.
- **The load's scatter left processors idle** for 20 to 40% of the time. We blamed small frames, but one machine parsed at half the speed of the others and was never idle. The speed test does not see that, so it had a full share.

One simulated seed (379) failed on that commit, with "sealed more often than without faults". It was the checker's error: other samples gave the fault-free twin another plan, and the log showed no table sealed twice. The checker is unchanged.

## Three runs each

`bin/benchmark --rows 1200M --seed 4201 --loss none --runs first` on eight other such machines, at `303e9a9c`. Every answer was exact by its independent digest, and no machine was lost.
That build still had [the paced flushing](../decisions/passes-in-hash-order.md) and [the later checkpoints of loads](../decisions/when-to-checkpoint.md) that were then taken back, so loads may now be slower.

| seconds | load, until every copy exists | first run |
| --- | --- | --- |
| lineage | 84, 69, 68 | 31, 26, 24 |
| deep paths | 95, 95, 101 | 31, 33, 31 |
| deep components | 100, 100, 94 | 105, 88, 86 |

On one quiet machine, in turns: `bin/benchmark --rows 100M --nodes 8 --threads 2 --memory 1500M --tls --loss none --runs kept --seed 4302`.

| seconds | `d8849938`: load | first run | `b5231fa9`: load | first run |
| --- | --- | --- | --- | --- |
| lineage | 4.4, 4.4, 4.2 | 17.5, 12.6, 12.9 | 8.0, 6.9, 6.6 | 10.0, 7.1, 6.8 |
| deep paths | 4.2, 4.8, 4.9 | 11.5, 9.9, 8.7 | 6.4, 6.5, 6.0 | 4.7, 3.4, 2.9 |
| deep components | 4.7, 4.9, 4.3 | 25.7, 23.0, 21.8 | 5.9, 5.5, 5.4 | 8.6, 7.9, 7.4 |

At that size first runs gain 2.5 times, and 1.5 times with their loads.
