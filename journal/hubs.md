# Slice hubs, and let them settle

A key with 50 million rows gives one worker a fifth of all the work. The planner finds such keys in a
sample and spreads their rows over all partitions, and firing one is a broadcast. That much was planned.
This is what measuring it showed.

## Whole and sliced

Shortest paths on 32 million edges, 6 million of them out of one vertex; four nodes of four threads, three
runs each, load average 60 to 120 on 32 cores. The first three rows are commit `d6078f8` (see
[scheduling](scheduling.md)), and took turns. The last was measured later.

| | seconds | joins, millions | busiest worker over the mean | memory, MiB |
| --- | --- | --- | --- | --- |
| `whole-hubs` | 1.0, 1.1, 1.5 | 40 to 42 | 2.2 to 2.3 | 332 to 363 |
| `eager-hubs`: sliced, fired at once | 1.2, 1.2, 1.4 | 57 to 75 | 1.2 to 1.3 | 535 to 644 |
| sliced, settling | 1.4, 1.5, 1.6 | 59 to 67 | 1.2 to 1.3 | 508 to 536 |
| and only hubs take the exchange (kept) | 0.72, 0.77, 0.79 | 40 to 45 | 1.2 to 1.3 | not recorded |

At first slicing evened out the work and gained nothing, because it added half as many joins again. We were
sure that the hub was firing several times. Letting other facts fire between its slices, so that a better
value could get through, raised the joins to 135 million. A trace then showed that it fired once.

The real cause: with a sliced index *every* fact went through an exchange, nearly always to its own
partition. Firing was therefore cheap, and a worker drained its priority queue into a first-come one.
Now facts that are in the right place are joined at once (`pipeline/Shortcut`).

## A hub that keeps improving

Priority cannot help when the hub is its owner's only pending fact, and each firing sets the whole cluster
joining. So a hub's value must stand for 8 ns for each row that a worker would join, and four and then
sixteen times as long once it has fired in vain (`worker/Settling`). A hub of 50 million edges that
improved a thousand times fired once, and took 2.2 to 2.4 s against 2.0 to 2.1 s for one improvement. On
a cold cluster a smaller one fired three times. We did not run this case without settling.

Dropping a broadcast when a better one arrives was considered. It would need a new argument about
generations, where a fact that merely stays pending needs none.

## Into a hub

Rows for one key die in the senders' caches. But a cache that rarely helps stands aside for a million rows,
and a hub's slices, which are all distinct, put it to sleep just before all their targets answered the hub.
In components on 268 million edges the busiest worker did 1.7 to 1.9 times the mean. A resting cache now
still sifts one vector in sixteen, and that figure is 1.13.

## Counts, and what is left

A `count` key with 20 million witnesses took 2.4 s against 0.8 s, its owner doing 4.5 times the mean of
eight workers. Outside a recursion such a count is now made in parts, like an aggregate, and costs no more
than an even one.

A hub that first appears *inside* a recursion, as a count or as the key on which two growing relations
meet, is still whole: there is no sample yet when the stage is planned. With 50 million rows that took 12 s
against 2.4 s. Moving a key while a stage runs would change what a partition's checkpoint covers, and we
did not attempt it.
