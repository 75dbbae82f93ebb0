# Components by a flood

**Overtaken in part.** [Its width now varies](flood-width.md), its cells are [broadcast](broadcast-cells.md), and a large flood [grows larger ones](large-cells.md).

## The problem

[Vertex elimination in slices](deep-graph.md#components-by-vertex-elimination) cost 2,690 ns and 109 to 174 bytes on the network for each edge of the deep forest. On 8 machines of 2 cores, 1.2 billion edges took 541 s,
and 590 with a machine lost. The aim was 75 s, which is 1,000 ns an edge. A byte that is sent costs 11 ns there.

**The aim is missed.** Those machines took 173 s with no fault. See [below](#what-eight-machines-showed).

## The design

| stage | what it does | bytes sent, for each edge on 8 machines |
| --- | --- | --- |
| `cells`, `contacts` | A vertex keeps the first cell that reaches it, and passes it along its edges. Any other cell makes a contact. | 10.5, and 9.3 for the table's copy |
| `members` | Groups the vertices by cell. | 10.5, and 8.3 if it must be copied |
| the graph of cells | The same problem, with each cell's best vertex as its seed. | about 2 |
| the answer | Each cell's label is joined with its members, in place. | 8.3 for its copy |

The bytes are scaled from runs on 2 and 4 nodes. The fewest possible are about 19: one message for each edge, and the answer's copy. State is 8 bytes for each key of the index, and about 30 for each vertex that is no key.
The whole query's peak was 17 bytes an edge, in buffers that flush to disk.

- **A cell's number is its centre's place in the index.** A counter would be 7 bits shorter, but a partition that is lost would use its numbers again. The centre's own id is safe too, but takes 4 bytes more in three transfers.
  Numbers also free all later levels of keys and symbols. `verification/model/flood.pml` finds the wrong answer with a counter.
- **A centre is offered its cell by an ordinary message.** So a hub whose rows are sliced needs no special case: each slice offers, and the owner keeps the first.
- **The two tables of a flood are used only together,** and neither can be rebuilt. If one is lost, the flood runs again under other names.
- **The direction is chosen from sketches.** Inward stars would leave a contact for each edge, so they are flooded backwards. Later levels go both ways. A level that leaves over three quarters of its links ends the floods.

### When to begin a cell

Only the last of these was built.

| rule | verdict |
| --- | --- |
| whenever a worker is idle | Some worker is always the slowest, and the others would make centres until their credit ran out. |
| each message that dies gives a token for a new centre | It keeps the frontier exact, but a sweep after a crash brings millions of repeats, which all die. |
| at a wave, if the whole cluster has few pending facts | A slow worker, a pause and a sweep all hold the centres back. While the shortage lasts, each wave admits a quarter more. |

### From cells to the answer

These were counted, in ns an edge on 8 machines, and only the first was built.

| design | ns | |
| --- | --- | --- |
| group the vertices by cell | 800 | The same for any ids and any size of cluster. |
| report each vertex to its cell during the flood, and exchange again for the label | 820 | 945 if ids fall along the edges, as haloes' do. |
| copy the cells' labels to every machine, and look them up twice | 720 | On 200 machines the copies alone are 24 bytes an edge, so both designs would be needed. |
| also seal the cells without their keys | 60 to 100 fewer | A table that means nothing without one version of an index. |

## What it gains

One machine of 32 cores, 8 nodes of 2 threads, TLS, 100 million edges of the deep forest. The two builds ran in turns, each time on a new cluster, so the figures include compiling the code.

| first run, seconds | |
| --- | --- |
| `d8849938` | 23.3, 22.7, 22.3 |
| `1c0da75c`, which also has the run format and loads that are indexes | 10.7, 11.1, 10.7 |

On 20 million edges of the realistic graph, `d8849938` took 19.1, 19.1 and 19.4 s, and `a7cd3a5c` 13.0, 13.0 and 12.9. That is 1.5 times as fast, where the aim was 2.5.
Those ran in turns on four crowded cores, each on a new cluster, where compiling the code weighs more. No larger size was compared.

Each step was also timed on four cores of a crowded machine, once, with the index given. The baseline there is 2,523 ns and 104 bytes.

| build | ns an edge | of which the flood | bytes sent |
| --- | --- | --- | --- |
| the flood, on the old table format (4 nodes, 30 million edges) | 1,654 | 1,050 | 50 |
| on runs | 1,485 | 901 | 47 |
| with `members` uncopied, one lookup for each fact, and offers in hash order (2 nodes, 50 million) | 834 | 380 | 32 |

The last row's three changes were not timed apart, and two nodes send less than four.

Other shapes, with 5 million vertices on the same four cores, before the last row's changes. These are single runs, and the digests agree.

| seconds | random directions | towards the roots | inward stars | outward stars | pairs | one path |
| --- | --- | --- | --- | --- | --- | --- |
| `d8849938` | 5.5 | 4.1 | 3.7 | 2.4 | 3.1 | 3.3 |
| the flood | **6.2** | 3.4 | 2.7 | 2.2 | **4.3** | 3.0 |

Pairs were flooded both ways, because half of their vertices must be centres. A centre costs little unless its cell meets another, so the choice now counts contacts.

## What eight machines showed

The first version's flood alone took 225 s: 1,820 ns an edge, in 126,000 hops, with 34 GB sent. The guess had been 250 ns.

**The wrong guess was that a narrow frontier is free,** as long as it hides the latency. It was the square root of a partition's keys. But every offer then touched about eight pages at random, which is slow in a virtual machine,
and messages were 1 KB, whose handling took 40% of the processors. Thirty million rows on one machine show neither.

The frontier is now a 256th of the keys, which is 17 times as wide there. A partition waits until it has a quarter of that, sorts the offers by hash, and fires each vector as soon as it has merged it.
A table in memory with a key, its first neighbour and its cell in one cache line would touch one page. It would take 16 to 20 bytes a key, which hardly fits after a loss, and serve only keys of one number.

One run of `3d3c071e` has that change, fuller messages and one lookup for each fact:

| stage | seconds | processor seconds | GB sent | GB written |
| --- | --- | --- | --- | --- |
| the flood | 72.7 | 636 | 32 | 33 |
| `members` | 58.5 | 452 | 25.6 | 46 |
| the graph of cells | 12 | | | |
| the answer | 28.7 | 247 | 10.7 | 30 |

Both large stages outlast their grace, so a third of their bytes are checkpoints. The designs above were counted without disk writes, of which there are 90 bytes an edge. With those, `members` is the first thing to remove.

## Which of the three methods stay

`AfforestSampling` wins on repeats and on a hub's inward edges. These are 20 million power-law edges on four crowded cores, with a fifth of them on the hub.

| seconds: first run; repeats | no hub | edges out of a hub | edges into a hub |
| --- | --- | --- | --- |
| `d8849938` | 2.9; 2.1, 1.9 | 5.7; 2.2 | 5.3; 2.0 |
| sampling (kept) | 3.0; 2.3, 1.8 | 4.2; 2.3 | 4.2; 1.9 |
| the flood alone | 2.5; 4.4, 4.2 | 3.3; 3.0 | 6.9; 6.3 |

The first runs without a hub came last, when the code was warm, and the repeats first.

`VertexElimination` stays for graphs of up to 16,384 links, and it ends the floods on any graph once so many are left for each partition. Its two stages beat the flood's five, so we first used the larger limit for whole graphs too, but paths of 20,000 vertices then took 355,000 joins, three times what their test allows. Its slices, its labelling passes and the contraction of links in place are gone.
So are the previews that snapshots showed of its forest: a snapshot of components is now empty until the last stage.

## Crashes

In the simulator a host that is lost late in a flood of 104 s costs 24 to 58 s. About 10 s more went at first, because every epoch looked at all keys again for centres, four at a step.
The upper figure is close to the limit, and part of it is chance: the graph of cells differs between any two runs, and its stages took from 93 to 122 s.

On real processes, 30 million edges on four nodes of 400 MB were exact in 27 s, and in 31 s with a node killed. Three of the first six kills failed the query instead, as if the disks were full:
`members` and an index were rebuilt together, and the index was dropped meanwhile. A table is now kept until its rebuild ends. Twelve seeds of `FAULTS_IN_FLOODS_WITH_UNCOPIED_TABLES` did not find that race.

`HOST_LOST_IN_COMPONENTS_AND_ALL_IS_REPORTED` compared the reported loss with the difference between two whole runs. It now leaves those stages out of that comparison, though not out of the limit of 60 s.
Running it on elimination instead was tried, with the threshold raised so that 30,000 edges took five minutes. That varied more: the four seeds cost from -10 to 65 s.

## What is left

- Three passes follow the flood, each of 150 ns or so: sealing the cells, grouping them, and sorting the answer by label. The table above has the ways to remove one.
- With random directions about 0.4 contacts an edge are left, and nothing is gained.
- When partitions take turns in memory, centres are not held back, so a level only halves the graph. No real machine has run that.
- A repeat costs as much as a first run. `members` is close to the view that storing rows by cell needs, but nothing is cached.
