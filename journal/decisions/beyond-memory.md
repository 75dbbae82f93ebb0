# Data beyond memory

**Outcome.** With data seven times a node's room, shortest paths whose ids follow the snapshots take 3.8 times as long as in memory, and appends 1.2 times. The aims were four and two, at ten times the room.
**Components, lineage and random ids miss their aims, and the tree builders were not measured.**

Figures are single runs on three cores of a machine whose other cores and disk were busy, so they differ by a third. Each is of one node with two threads, in a control group that limits its memory and page cache together.
A node needs about 300 MB for the JVM whatever its data, so *room* here means what is left: the engine's budget and the cache.

## The problem

- A fault in a mapped file reads 2 to 8 MB. A merge of many runs, or a pull of short ranges from many files, had its pages dropped before it got to them.
- Partitions that took turns gave up the horizon, and turns never ended. Shortest paths made over ten times the joins.
- Compaction merged all snapshots into one run in hash order, so every hop of a recursion touched the whole index and the whole state.

## What was built

| change | what it does |
| --- | --- |
| `ReadAheadWindow` | Runs that are merged or pulled ask for their own pages. The windows of one merge take a sixteenth of the engine's memory, and shrink from 256 to 16 KB as its runs grow in number. It costs nothing while the node reads no disk. |
| `SegmentCap` | Compaction stops at an eighth of the cluster's memory, if the key's bounds tell the segments apart. Beyond half of the memory, any column's will do. Others are merged as before, since each would cost every probe. |
| `KeyRanges` | A key is sought only in the runs whose bounds admit it. Such runs are numbered in the order of their keys, so the state beside them lies by segment too. |
| `SlotCache` | Spilled state is cached a whole segment at a time, and written back by the page. |
| `PagedProbes` | Each wave chooses between three ways: keep the few busy segments, ask for single pages, or take turns. Turns keep the horizon, and end when they are no longer needed. |

## Recursions whose ids follow the snapshots

The realistic graph has 120 million edges in 900 snapshots, appended 30 at a time. Its index and state take 1.7 GB, and a limit of 520 MB leaves about 230 MB of room.
With `--memory 6G` and no limit, shortest paths take 27 s and components 31 s. All digests that were reached are equal.

| build | shortest paths | components |
| --- | --- | --- |
| capped segments and key ranges alone, at 448 MB | 9.7 million of 140 million joins in 70 s | not run |
| and a cache of one segment's state | 87 s, and a seal that was stopped after 13 s | 51 million of 120 million joins in 110 s |
| and reading ahead in spills | 103 s in all | 98 million in 200 s |

Components would thus take about 250 s. About one join in a hundred meets a page fault in the state, and 160 MB more cache changed nothing. We suspect facts that the flood leaves behind in earlier segments, since it fires its newest first.
The commit "Try firing a flood's facts by segment" made only 17 million joins in 54 s, and was removed. That trial is weak: the node had just done the load, and had only 58 MB of cache, so it took turns.

## Random ids

The same graph with 20 million edges and random ids has an index of 267 MB, and about 150 MB of cache. With ample cache it takes 4 to 5 s, for 24 million joins.

| | joins in 20 s | a whole run, by extrapolation |
| --- | --- | --- |
| single pages of the index | 1.2 million | 400 s |
| and of the state, asked for in batches | 1.9 million | 260 s |
| turns, with the horizon | 3.2 million | 150 s |

The frontier was one row in 670, so turns are now chosen above one in 1,024. **That is still about 35 times the time in memory.**
The bound is the depth. Each of 900 hops needs pages from all over the index, so it reads either all that is not cached, or about five pages for each fact. Here that is at least 900 times 190 MB, or 170 s at 1 GB/s if no turn
advances two hops. Only [another layout](rows-by-cell.md) can remove that factor.

A node that is only told of a small cache, by `accrete.page-cache`, took 25 s when it asked for single pages, and four fifths of that was system calls for pages that were cached.
It now asks only while it really reads its disk, and then took 3.1 times as long as a node that was told nothing. So that setting no longer shows what a shortage costs, and only a real limit does.

A shallow power-law graph of 40 million edges takes 4 s with ample cache. With a third of its index cached it took 24 s without the horizon in turns, and 30 s with it, for 48 and 50 million joins. So the horizon gains nothing there.

## Loads and lineage

| | ample cache | limited | |
| --- | --- | --- | --- |
| one load of 120 million rows in four partitions, before these changes | 40 s | 60 s | Loads as tasks had already removed the cliff. |
| 30 appends of the graph above | 74 s | 91 s | |
| lineage's first stage: 254 million rows, one segment, 24 partitions | 47 s | 106 s | The room was 150 MB, a twelfth of the data. |
| its next three stages | 8 s | 43 s | Each takes turns, and reads the table several times. |
| lineage's first stage: 204 million rows, 17 segments, 96 partitions | 67 s | 168 s | The room was 80 to 160 MB. |

The limited runs of lineage were stopped after 150 and 170 s. An engine of 32 MB spills its hash tables and sort buffers even with ample cache, so the left column is not the cost in memory either.
With ample cache, a row of the 17 segments cost twice what one of the single segment did. That is why bounds outside the key count only beyond half of the memory.
The windows' gain by themselves was not measured.

## Wrong guesses

- That thin frontiers should always read pages. Turns were quicker from a frontier of about one row in a thousand, once they kept the horizon.
- That skipping runs was enough. The state's write-backs were then 70% of the time, a page fault for each.
- That a flood was short of cache, as above.
- That a working set included its probed tables. It missed every table of several segments.
- That a segment could be a quarter of `--memory`. Two of them and their state must fit in the cache, which may be only a third of that.

## What stands in the way

- One load is one segment, even if its ids follow the snapshots. Only appends keep bounds.
- Keys that the index lacks, such as leaves, are in one hash table, which is used at random.
- A stage that probes a large table takes turns, and needs each partition to fit in the cache. Sorting the waiting keys and sweeping the table once would not.
- Short memory is still handled in four ways: turns, `SpillingStore`, `Arrangement` and `ExternalSort`. All but turns now read through the same windows, and none was removed.

**Tests.** `ReadAheadTest`, `RunListTest`, `SegmentCapTest`, `SlotCacheTest`, and the drill `CRASH_AMONG_SEGMENTS`.
