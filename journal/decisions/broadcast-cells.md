# Labelling vertices where they lie

**Overtaken in part.** [Cells are now larger](large-cells.md), so 200 machines broadcast them too, and [the answer is grouped by label](answers-by-label.md).

## The problem

[The flood](flood.md) took 173 s for 1.2 billion edges on 8 machines, of which grouping the vertices by cell took 59 and the answer 29. The aim was 75 s with a machine lost.
Each stage's time beyond its processor time came to about 17 ns for each byte sent, so the designs were compared by bytes.

**The aim is still missed:** 94 and 89 s with no fault, and 136 s with a machine lost at 40 s. Each is one run.

## The options

| design | bytes sent for each edge, as counted | verdict |
| --- | --- | --- |
| group the vertices, with no checkpoints | 37 | Kept as `GroupedCells`. |
| broadcast the graph of cells, and copy the answer | 35 | No gain, since an answer in the index's order has a label in every row. |
| the same, but the backup makes its own copy | 20 | Built as `BroadcastCells`. |
| report only the least ids, or begin cells in order of id | | Not built: both fail when ids are consecutive within a tree. |

[Larger cells](large-cells.md) later made the broadcast pay on 200 machines. Here a cell has about 32 vertices. With more machines than that, each machine needs a label for nearly every vertex, so grouping is the least that can be done. It also serves when the cells do not fit in a node's memory, and for symbols.

- **Cells are sealed without their keys,** which the index has. On 30 million edges and 4 nodes the flood then sent 341 MB instead of 538, and wrote 212 instead of 620.
- **Cells are counted, in a new range after each rewind.** Numbered by their place in the index, they needed a bitmap with ranks, and two cache misses for each lookup. A firing that is given up must keep its numbers; the first version did not, and could have joined two components.
- **Each node unites the contacts in memory,** which replaces all further levels. Following every path to its root in bulk gained too little to keep: 112 to 122 ns a contact, against 117 to 127 with two steps.
- **The answer is streamed.** Storing the vertices' hashes made it 881 MB instead of 1,008, in two copies. Grouped by label it took 507, so **an answer takes 1.7 times the disk that it did.**

In all, that query sent 346 MB instead of 1,121.

## What it gains

One machine of 32 cores, 8 nodes of 2 threads, TLS, in turns and on new clusters.

| first run, seconds | before | after |
| --- | --- | --- |
| deep forest, 100 million edges: `4c4e0964` and `6809f987` | 10.2, 10.6, 10.4 | 7.3, 7.3, 7.7 |
| realistic graph, 60 million; from here on against `d8849938` | 12.7, 9.9, 11.4 | 8.5, 9.0, 7.7 |
| paths with random directions, 20 million | 3.2, 2.9, 2.6 | **5.0, 5.5, 4.3** |
| inward stars, 20 million | 5.5, 5.7, 4.8 | 2.2, 2.6, 2.1 |
| power law, 50 million | 2.6, 3.3, 2.8 | 2.8, 3.4, 2.8 |

The last four rows ran on a noisy host, with two more changes that are not in this build. One lets the frontier grow to an eighth of the centres made so far; the other does not try sampling on a forest of stars.
In single runs on 10 million vertices, they took a repeat on random directions from 6.8 to 5.7 s, and a first run on inward stars from 11.3 to 8.0.

On one node with 60 million edges and 540 MB of state, `--memory 400M` took 42.6 s and `4G` took 13.1. The aim was twice the time with far less memory.

## What is left

On 8 machines the flood took 57 s, the best seeds 19 and the answer 18.

- Five cache misses for each edge are 55% of the flood's workers' time.
- Uniting the contacts takes 4 s on one thread, while the others wait.
- With the loss the flood took 93 s, and sent twice the bytes. The lost machine's input was copied meanwhile, and the stage probably grew old enough to checkpoint.
- Random directions leave about 0.4 contacts an edge, and are slower than they were with vertex elimination in slices.
