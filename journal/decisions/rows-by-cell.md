# An index beyond the page cache, and rows stored by cell

**Overtaken in part.** A recursion can now also [hold a few segments at a time](beyond-memory.md).

**Outcome.** A thin frontier now reads single pages of such an index. The aim was four times the time in memory, and **it is missed by far: about 45 times.** A view by cell was tried as a prototype, and not built.

## The roofline

In hash order a fact needs a page of keys and a page of targets, and three quarters of those are not cached. On machines of 2 cores a page took about 20 microseconds of processor time, and a fact in memory takes 2.
Reading a node's whole index takes 1.7 s, and serves a hop or two of 900. So no way of reading this layout comes near the aim.

## Reading by pages

Seven machines held 2.6 GB of the forest's index each, and another process left them about 0.7 GB of page cache. With ample memory they made 7 million facts a second. Each row is one run, stopped within a minute.

| | facts | a node reads |
| --- | --- | --- |
| as before: faults of megabytes, and then turns | 0.86 million in 42 s | 1.2 to 1.9 GB a second |
| pages asked for in batches, once the cache thrashes | 2.4 million in 42 s | 0.5 GB a second |
| the same, with requests aligned to 4 KiB and not 32 | 150,000 a second, once it had begun | 0.25 GB a second |

Waiting for signs of thrashing wasted the first 16 to 25 s. The mode also outlasted the shortage, and made one query ten times as slow. So `PagedProbes` now compares the index's size with the available memory at every wave.
**That rule has not run on such machines.** A frontier of over one fact for each 4,096 rows still takes turns, since reading everything is then quicker. About half of the forest's layers are that wide.

## Rows by cell

A flood's cells were counted on 1.5 million edges, by a script.

| | vertices in a cell | edges between cells | most hops on a shortest path | most that change cell |
| --- | --- | --- | --- | --- |
| deep forest | 39 | 2.5% | 899 | 66 |
| realistic graph | 66 | 38% | 910 | 358 |

The routing hash has an inverse, so ids can be chosen that put a cell's rows side by side in an ordinary index. Commit `ec94922c` generates the forest with such ids, in cells of 32.
Its times leave out building the view, and giving the answer its own ids back.

| 50 million edges, four nodes on four crowded cores, one cluster each | first run | repeats | hops | sent |
| --- | --- | --- | --- | --- |
| random ids | 8.8 s | 4.5, 4.2 s | 1,250 to 1,310 | 177 MB |
| ids by cell | 6.5 s | 3.6, 3.1 s | 265 to 330 | 95 MB |

Components took 13 s on the same cluster. The view needs that flood too, and then at least three exchanges of every edge, so it would cost well over 13 s to save about 1 s a query.

| case | verdict |
| --- | --- |
| a first run | It loses. A flood follows every edge, and the query a quarter of them. |
| repeats | It pays after a dozen at the least, and only on forests. |
| 200 machines | By arithmetic it saves up to 20 s of hops, against a flood of a minute or more. |
| one galaxy's tree | It would save most round trips, at the price of a second copy of the graph. Not measured. |
| an index beyond memory | Repeats could meet the aim, and nothing else that we know can. A first run could not, since the flood itself passes over the index 256 times. Not measured. |

The last case is the reason to build it. It would need no new format and no change to recovery, only a rewrite in the planner and a way to number a cell's vertices.
