# Slice hubs, and let them settle

A key with 50 million rows gives one worker a fifth of all the work. The planner finds such keys in a
sample and spreads their rows over all partitions, and firing one is a broadcast. That much was planned.
This is what measuring it showed.

## Whole and sliced

Shortest paths on 32 million edges, 12 million of them out of one vertex; four nodes of two threads on an
otherwise idle machine of 8 cores. The variants are those of commit `de64317` (see [scheduling](scheduling.md)),
and took turns on three seeds.

| | seconds | joins, millions | busiest worker over the mean | memory, MiB |
| --- | --- | --- | --- | --- |
| `whole-hubs` | 1.86, 1.91, 2.00 | 34 to 36 | 2.4 to 2.5 | 682 to 735 |
| `eager-hubs`: sliced, fired at once | 1.48, 1.57, 1.58 | 32 | 1.01 to 1.02 | 781 to 797 |
| sliced, settling (kept) | 1.59, 1.61, 1.78 | 32 to 33 | 1.01 to 1.03 | 781 to 796 |

Settling costs a little where the hub's first value is its last, as here. The first such comparison, at
`d6078f8` with a hub of 6 million on a crowded machine, looked quite different: 40 to 42 million joins whole, and
57 to 75 million sliced.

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

## Counts

A `count` key with 20 million witnesses took 2.4 s against 0.8 s, its owner doing 4.5 times the mean of
eight workers. Outside a recursion such a count is now made in parts, like an aggregate, and costs no more
than an even one.

## Hubs that a recursion makes

No sample can show a hub that first appears inside a recursion. With 50 million rows under the key on which two
growing relations meet, the query took 12 s against 2.4 s, and one worker did ten times the mean.

Only the last of these was built, so the others lost on argument and not on figures.

- *Always route by all columns, and always count in two levels.* It needs no detection, but every recursion would pay
  for another copy or another hop, and nearly none has such a hub.
- *Let an owner declare a hub, as one more fact, and have senders spread its rows from then on.* That is monotone and so
  safe under rewind. But a row could then be in two partitions, which counts, snapshots and sealed tables all rule out.
- *Change the routes at an epoch.* An old checkpoint would no longer cover what it says that it covers.
- **Give the stage up, and plan it again with the hub known.** Routes stay fixed for a stage's life, so recovery
  needs no new argument. Any set of keys called hubs gives the same answer, and the random programs are run with
  random ones.

Each partition samples one in 257 of the rows that it merges or joins (`HubWatch`). The leader gives a stage up when
one key has had a million rows of work and more than the mean worker (`Imbalance`): by then the hub has cost
more than starting again will. That happens after about 0.2 s, so carrying the stores over was not worth its risk.
The new plan spreads the hub's facts, and copies to every partition only what they join with under that key
(`Slicing`). A count is taken in each partition, and a second store adds up each one's greatest report (`SlicedCount`).
[The record of runs](../runs/sharing-runs.md#hubs) has the figures.

Hubs come in chains. A set that fed a count was found first, and the count only in the second attempt, which left the
busiest worker at 2.2 times the mean. Counts now slice every hub of their recursion, and that is 1.2. Slicing a join
on such a guess could copy the larger side, so joins do not, and a set handed from one key to another starts twice.

The outside check then found a query that never ended, and that no slicing would have saved:
`size(0, n), n >= k, found(i)` joined all of `found` again at every rise of `n`, 4.3 billion rows in 14 minutes. A value
that is only tested now passes through a set of the keys that have passed (`Splitting`).

## Wide rows

Three runs could not tell 200-byte rows from narrow ones. Ten and then sixteen pairs, each loaded afresh and taking turns to
go first, can: the first query takes 1.098 and 1.105 times as long, with standard errors of 0.020 and 0.015, and the next 1.00.
The difference lies in the stage that builds the index, and fits the checksum of each whole file when it is first mapped.
Trusting a file that the process has just written would remove it, and would also let a disk's silent damage into an answer.

So a file whose columns lie apart now ends with a checksum for each (`Stripe`). A CRC of a whole can be worked out from those of
its pieces, so a node computes the checksum in the file's name from the bytes that the stage will read and the stored checksums of
the rest. A match is as good as before for those bytes, and for the list itself; names, transfers and repair did not change. Reading
an unchecked column throws. Damage in one is found by its first reader or by the patrol, and a file that is found after a restart
is still checked whole. [The record of runs](../runs/sharing-runs.md#memory) has the figures.
