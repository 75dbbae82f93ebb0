# Merge, fire the best first, and wait for no round

Without rounds a worker may fire a value that is about to improve, and everything that follows from it
is then done twice. We built the alternatives into this engine to see what each defence is worth. They
are in commit `d6078f8`, behind `ACCRETE_NODE_JAVA_OPTIONS=-Daccrete.variant=NAME`, and the next commit
removes them.

All runs are shortest paths on four nodes of four threads with kept indexes and data in `/dev/shm`. The
variants took turns, three runs each, and gave the same digest. The 32-core machine had a load average of
67 to 150, so **trust the joins, and of the times only large ratios**. Memory is the peak of the stage's
stores on all nodes.

## Merging and priority

A power-law graph of 32 million edges, nearly all of which Dijkstra's algorithm relaxes once.

| | seconds | joins, millions | sent, MiB | memory, MiB |
| --- | --- | --- | --- | --- |
| `unmerged`: no sent-cache, and every improvement fires | 1.9, 1.9, 7.0 | 278 to 341 | 2,009 to 2,456 | 163 to 185 |
| `first-come`: merged, in order of arrival | 0.32, 0.46, 0.54 | 53 to 60 | 155 to 174 | 128 to 129 |
| merged, best first (kept) | 0.33, 0.38, 0.45 | 35 to 38 | 105 to 113 | 167 to 171 |

Merging saves five sixths of the joins and more than nine tenths of the bytes. Priority saves a third of
what is left, for a third more memory. At this size it saves no time that we could measure; its worth is
that the waste stays small.

## A barrier

In `barrier`, what a round derives fires only after the waves have found the whole cluster idle. It keeps
merging and priority within a round, so it is kinder to rounds than most engines that have them. The slow
node was stopped for 10 ms of every 20.

| graph | schedule | slow node | seconds | joins, millions | memory, MiB |
| --- | --- | --- | --- | --- | --- |
| power-law, 32 million edges | barrier | no | 0.66, 0.67, 0.78 | 36 to 40 | 172 to 174 |
| | none (kept) | no | 0.51, 0.54, 0.61 | 35 to 38 | 165 to 169 |
| | barrier | yes | 0.85, 1.15, 1.24 | 39 to 41 | 150 to 173 |
| | none (kept) | yes | 0.82, 0.87, 1.04 | 38 to 39 | 168 to 169 |
| haloes, 16 million edges, 900 snapshots deep | barrier | no | 6.2, 6.3, 8.3 | 4.9 to 5.0 | 167 |
| | none (kept) | no | 1.3, 1.7, 1.9 | 7.0 to 7.2 | 168 to 169 |
| | barrier | yes | 10.7, 11.6, 13.0 | 5.0 to 5.1 | 167 to 168 |
| | none (kept) | yes | 2.3, 2.6, 2.8 | 7.4 to 7.5 | 169 |

On a shallow graph a barrier costs a quarter, and saves no joins. On a deep one it saves three joins in
ten and takes about four times as long. A crowded machine is hard on barriers, since each waits for sixteen
threads to be scheduled, so a quiet one may show less. Having no barrier does not hide a slow node: that
node still owns a quarter of the facts, and slowed both schedules by a half or more.

## What priority does not do

It is local. A worker that has only poor facts fires them, so the waste is greatest when there is little
work for each worker. We saw 1.01 to 1.04 times Dijkstra's joins at 268 million edges, 1.1 to 1.2 at 32
million. On a uniform random graph it was 1.36 at 100 million edges, and 2.2 to 3.3 at 12.5 million.
A cluster-wide window would bound that
by idling workers; it was not built.

We guessed that a slow worker spends all its time merging and never fires its good facts. Limiting merging
to a half, a quarter or an eighth of a step did not lower the joins. The cause was elsewhere: see
[hubs](hubs.md).

## Between queries

Forty shortest-path queries on 100 million edges, submitted at once, all finished, but the *first* took 76
seconds and the last 91. A recursion from one source scans nothing, so each was let in as a lookup, up to
the limit of 32, which would also have kept real lookups out. No plan tells the two apart. Now a stage that
passes four million rows when the heavy places are taken is ended and queued. The first then
ended after 35 seconds and the last after 83.

### Lookups beside heavy queries

On a quiet machine of eight cores, with four nodes of two threads, the slowest 1% of lookups took 14 to 17 times
the idle median beside two heavy queries. We believed that each hop waits for a heavy step. One run each, in
milliseconds, on a day when the idle medians were 18 and 50:

| heavy stages, while a light one shares the worker | read: median, 99th | walk | a heavy query |
| --- | --- | --- | --- |
| there are none | 42, 83 | 142, 223 | |
| take steps a sixteenth as long | 104, 216 | 426, 712 | 5.3 s |
| and rest as long as they work | 59, 124 | 225, 337 | 10.8 s |
| and rest three times as long | 53, 113 | 210, 322 | 11.7 s |

Short steps alone leave most of it. A hop also passes through two network threads, and a lookup through waves,
commits and fsyncs, and all those were waiting for a *core*. So heavy stages now rest (`Courtesy`), in proportion
to the light stages beside them, which leaves them the share that equal turns would. A lone query is not affected.

The first row is the floor, and it is near the aim by itself. A profile gave about 42 ms of processor time for
one lookup, over all nodes: a quarter in workers, a fifth in waves, a sixth in creating and syncing 48 small files, and 3%
in planning. Waves are now spaced further apart the more stages run. Two things did not help the ratio: spinning only when
the last spin had paid, and keeping the files in memory. What is left is to run a small query on fewer partitions,
which was not built.

## Credit as a window

The waste on small inputs comes from workers that run ahead of a slower one, and credit already limits how far
they can. Shortest paths on 4 nodes of 4 threads, at a load of 38 to 54, three runs or more of each; millions of
joins, then seconds:

| window to each node | 6M edges, power law | 12M, mostly uniform | 48M or 100M, power law |
| --- | --- | --- | --- |
| 1 MB | 8 to 11 | 18 to 22; 0.64 to 2.0 s | 50 to 52; 103 to 106 in 0.76 to 0.88 s |
| 1 MB, flushing at every step | 7 to 9 | 18 to 22; 1.0 to 1.5 s | 50 to 51 |
| 256 KB, flushing at every other | 7 | 14; 0.62 to 0.98 s | 48 |
| 128 KB, flushing at every step | 6 to 7 | 13 to 14; 0.54 to 0.77 s | 48 |
| **128 KB** (kept) | 7 to 8 | 14 to 16; 0.49 to 0.87 s | 100 to 104 in 0.71 to 0.88 s |

We expected flushing to matter, and it hardly does. The narrow window applies only to stages that fire a `min` or
`max` store. Clusters of 32 nodes or more had one as narrow already. It was not measured over a slow network.
