# Eight machines, with fewer passes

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
