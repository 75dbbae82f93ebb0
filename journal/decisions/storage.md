# Keeping parts on two hosts

**Overtaken in part.** Data sets and answers now have [three copies](three-copies.md), and [a slow holder gets a stand-in](stand-ins.md).

**Problem.** Loads, indexes, sealed strata, snapshots and results must all be on two hosts, while followers change, frames
are lost, and disks come back old, empty or corrupt. Every stage ends by sealing, so a tiny part must be quick too.

## Decisions

**A file's name is its contents.** It holds the table, partition, rows, length and CRC-32C that the catalogue commits.
A file counts only after this process has checked it against that name and fsynced it (an index is
spared the fsync: see [recovery.md](recovery.md)). So there is no temporary file and
no rename, and a torn write, a stale attempt and a rotten sector are one case. The fsync after a restart matters: a killed
process can leave a whole, valid file that exists only in the page cache.

**The receiver pulls.** Publishing, repair, fetching on demand and reading a result are one protocol: the receiver asks for
256 KiB chunks, within one window for the whole node, and asks again elsewhere if they stop coming. We considered pushing
with acknowledgements, but then 199 publishers each fill a window at one receiver, and repair needs a second protocol.
A publisher only repeats an offer until it hears "stored"; a part of up to 64 KiB rides in the offer, so it takes one round trip.

**Nobody records where files are.** A node asks the partition's replicas, and then everyone. The alternative, a list of
holders in the catalogue, needs a commit for each repaired part and is wrong as soon as a disk is. A part is reported
unavailable only when every live node has denied having it twice running; silence never counts.

**Deleting is safe under any stale view.** Table ids only move from unissued to open to committed to dead, so a stale
manifest can only keep too much. That argument does not cover a partition that moved: a restarted node may be told an old
placement in which it holds nothing. So a spare copy goes only when the current keepers confirm their own, by a manifest
at least as new. `RepairTest` has that case.

**Repair yields.** It is held to 128 MiB/s a node (a guess at a tenth of a fast network, not tuned), takes the newest tables
first, and shrinks to one chunk while a reader is waiting for a part. The folder is listed every few seconds and files are
read again at 4 MiB/s, so a copy that vanishes or rots under a running node is replaced.

**Space comes back through the collector.** The engine reads parts through mappings that stay valid while reachable.
Truncating a dropped file would crash a late reader, and punching holes would feed it zeros. So the file is unlinked, and
once 64 MiB is held that way the node asks for a collection.

**A full disk keeps 256 MiB in reserve**, so that a coordinator's log on it can still record that the operation failed.

## Measured

From `publish` until fsynced in two folders of one disk, through real sockets; a throwaway driver, one run, on a shared
machine. `dd` with an fsync wrote 1.9 GB/s to that disk.

| parts at once | size | time | rate, counting one copy |
| --- | --- | --- | --- |
| 1 | 1 kB | 1.1 ms | |
| 12 | 1 kB | 3.2 ms | |
| 48 | 1 kB | 12 ms | |
| 12 | 1 MiB | 13 ms | 970 MB/s |
| 12 | 32 MiB | 336 ms | 1,200 MB/s (850 with TLS) |
| 1 | 256 MiB | 700 ms | 380 MB/s |

One large part is slow because its chunks are written in order and the fsync starts only after the last. A node seals
about three parts for each of its threads at once, so we left that alone.

While loading 32 million edges of text into four nodes, the disk, network and storage threads took 38% of one node's
2.0 CPU seconds. The client took 10 to 30 CPU seconds, so it sets the pace. Checking a cached part at its first opening costs
0.1 seconds a GiB. Columns that the stage does not read are [left out](hubs.md#wide-rows).

An owner writes 8 MiB at a time and a follower 256 KiB. On Linux 7.3 with ext4 only the first gives huge pages in the
mapping: 30 million random reads of 512 MiB took 0.46 to 0.53 seconds against 0.75 to 1.2, but the write took 0.7 to 1.7
seconds against 0.3 to 0.4. The owner's copy is the one that queries read, so both stayed as they are. We later had followers write 2 MiB of zeros ahead of their chunks, to give
them huge pages for the day they take over. Eight losses each in shortest paths on 100 million edges took 1.9 to 3.4 s with that
and 1.7 to 3.4 s without, so it was not kept.

## One full disk

This is now only for a disk that is smaller than the rest: see [disk space](disk-space.md).

Every table has parts on every node, so one full disk failed nearly every query: 63 in one fault run. Draining the node would
not do, since its running stages could not be sealed meanwhile. It now loses its seats at once, as a dead node does, but stays
a member and supplies its old copies. The engine needed no new protocol: a refused part or spill waits a few seconds before it
fails its stage, and by then a new epoch has moved the partition.

A node that has lost its partitions deletes their files, and so has room again. It therefore counts as full until it has room
for its whole share and a quarter more. Spills are not part of that share: a runaway query filled a small disk three times in
30 s, so each relapse now doubles the time away. The leader keeps the list of such nodes only in memory, since they go on reporting.

The new simulator test found at once that a load still failed if it happened to enter through the full node and needed to
spill there. That is now `unavailable`, so the client tries another node.

With a disk filled under four real processes, a query of 0.72 s took 0.89 s, and later queries and a load were not held up. The
node had its share back within 20 s of the space being freed.

## What went wrong

- Each manifest made a node take stock of every table. With 1,600 kept results that was 1.3 ms, four times a lookup, and the
  top item in a lookup's profile. Now only the tables that changed are looked at.
- Parts first shared a connection and a queue with facts. On a node with a small heap, a large seal could have overflowed the
  queue and so started an epoch. This was found by adding up the windows, not by a failure. They now have separate connections.

## Tried on processes

Four nodes, one of them on a 200 MB volume: a load and an index that did not fit each failed with a message that names the
node and the folder, the space came back, and small queries ran before and after. With 48 million edges, every part of a stopped
node was corrupted, and later every part of a running node deleted. Shortest paths gave the same digest each time, also after
a further kill, and the 860 MB were copied again within about 15 seconds.

## Counting rows

`datasets` counted a row twice if it had been appended twice. Removing repeats at each load would take an exchange of the whole
relation, which at 30 billion rows is about 100 s (not our figure: an index build, in the measurements that we were given) for
each of 900 appends. A counting query in the background would cost the same, and slow whichever query came first. So a listing
counts small relations exactly, on the node that is asked, and remembers the count. For a large one it leaves out appends whose
size and digest equal another's, and says "at most". The digest decides only what is shown: no row is ever dropped for it.
