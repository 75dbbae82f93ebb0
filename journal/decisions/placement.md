# Placing partitions

**Overtaken in part.** There are now [three copies, in racks](three-copies.md), and [backlogs choose the moves](moves-by-backlog.md) in place of learnt speeds.

A stage ends when its busiest worker does. So what matters about a placement is the most partitions that
any worker has, before a loss and after it.

## How many, and where the backups go

The figures are partitions on the busiest worker, by arithmetic; `PlacementTest` checks the last column
for 2 to 8 nodes of 1 to 4 workers.

| cluster | backups all on the next node | scattered, 3 a worker | scattered, count chosen for the loss (kept) |
| --- | --- | --- | --- |
| 4 nodes of 4 workers | 3 to 6 | 3 to 4 | 3 to 4 (48 partitions) |
| 8 nodes of 2 workers | 3 to 6 | 3 to 4, +33% | 7 to 8, +14% (112 partitions) |

Up to 8 nodes, each worker gets a multiple of the number of survivors. Beyond that it would take too many
partitions, each a file of every table, so workers get 3 and a loss costs a few of them a third more.
`--partitions` overrides this.

The count is fixed only when the first table is made, and again whenever there is none. So a cluster of
bare `node` commands need not know its size.

Among more than 13 hosts, backups are now scattered over [only about twelve](three-copies.md).

## A wrong guess about hosts

Scattering each *node's* backups seemed enough. With 1,000 nodes on 40 hosts it was not: nodes of one host
broke ties in the same way, and losing the host took the busiest survivor from 3 partitions to 6. Counting
backups by host as well brought that to 4.

## Moving

Lost seats are filled in the commit that evicts the node. Evening out is separate and never urgent: future
holders become followers, and all handovers happen in one epoch once they have the parts and checkpoints.
That is done when no stage is running, which includes the moment between two stages of a query; or, if the
busiest worker would gain, when a stage or the wait is 10 s old; or after a minute at the latest. Index builds and long
seals are [waited for](recovery.md#what-an-epoch-costs-an-index-build), however long they take.

- After a loss, copying to even things out waits until no query runs, or 10 s. Recovery needs the network.
- A node that returns is seated at once, and where it was before, because otherwise it would delete files
  that it is about to need. In the runs of `failure-detection.md` it had its share back within about 1 s.
- The first version capped only how many of one owner's partitions a node may back. After nodes had come
  and gone, 8 nodes held from 7 to 17 partitions each, one of them backing none. With a cap on each node's
  total they hold 12 to 15, of an ideal 14.

## Slow machines

Sixteen virtual machines of one kind took from 1.2 to 4.5 busy seconds over equal shares of a query, and the same ones were
slow minute after minute. So beyond 8 nodes the leader keeps a running estimate of each node's time for a row (`Speeds`), and
shares follow it when that promises to be 1.3 times as quick. Nodes start with at least 6 partitions, to have some to give up.

| shortest paths, 10 million edges a machine | equal shares, s | by speed, s | partitions a node |
| --- | --- | --- | --- |
| 16 machines | 6.0, 5.8, 5.4 | 3.3, 2.8, 3.1 | 4 to 8 |
| 197 machines | 10.5, 10.7 | 7.2, 7.4, 8.6 | 2 to 8 |

Stealing work within a stage would follow changes faster, but the thief would first need the index; it was not built. The first version
moved something after every other query, because among 200 machines one is always having a bad minute, and the copying
slowed the next query by a second or two. Each move now waits for twice as many stages as the last.

Handovers also used to wait for each other without limit. With a crash every 14 s on a busy cluster they never happened, and
returned nodes owned nothing for minutes. After 10 s, half of them being ready is now enough.

## Knowing that there are two copies

The catalogue records no file locations. Each change of members or placement begins an *audit*, and each
node reports, through the tree, only what it lacks. Nothing is sent while all is well.

A report by partition alone would make a finished query wait until gigabytes of input had been copied
after a loss. So reports also name the tables that are lacking, and a query waits only for its answer.

After a restart of the whole cluster, the first leader waits up to 6 s for the others. Evicting them as
they failed to answer would give their partitions to nodes that have none of the files.
