# Every loaded relation is its own index

**Overtaken in part.** [Tasks](loads-as-tasks.md) have replaced the index stage. The choice of a layout stands.

## The problem
A plain load stored blocks as they came, and the first query repartitioned them: 40 to 65% of a first run, and a second set of copies on the disks.
[Clustering](clustering.md) avoided that, but only on request, only for a first load, and not after a restore or a change in the number of partitions.

## The roofline
Input has three copies, and the node that parsed a row is rarely one of its holders. So a row must cross the network three times and reach three disks,
where a plain load of two copies needed one transfer and two writes. For the deep forest's 15 bytes a row, that is 45 bytes sent. On the virtual machines a byte
sent costs 11 ns, so 500 ns a row: 37 s for 1.2 billion rows on 16 cores, before any row is parsed or sorted. A load cannot be as fast as the old plain one there.

## How rows reach their partitions
| option | verdict |
| --- | --- |
| The parsing node scatters each block straight to the three holders, which sort it | Not built. It saves the staged write, but sorts three times. It must choose the layout before it has seen the data, so a hub that shows late needs a second protocol to move rows. It also needs its own flow control, relays and recovery. |
| Blocks are staged where they were parsed, and an ordinary index stage clusters them | Chosen (`864bfd47`). The whole sample is known first, and there is one scatter in the system. |
| The same, in waves while the load goes on | Not built. It would overlap parsing with sorting, and bound the list of blocks. But each wave is a segment, so a first query would pay for several runs. |

The staged blocks are deleted at the commit. If the disks cannot hold everything at once, the third copy waits until then (`ReplicationPolicy`).
Otherwise it is fetched as each part is sealed, and is exempt from repair's 128 MB/s.

## Which layout
`Layouts` takes the first column, and slices its hubs. That leaves one bad range: a column with more values than the sample can show as hubs, and too few to hash evenly,
such as 900 snapshots on 1,200 partitions. There the default is the first column with 16 values for each partition. Snapshots that arrive one at a time would each be a new hub, and each
change of layout rewrites the relation, so an append that brings a hub to a default key of few values also moves the key. An append otherwise keeps the layout until a key is four times as large as a hub.

## Figures
Four nodes of one thread on four shared cores, with TLS.

| processor seconds for 30 million rows of the deep forest, three loads in a row | first | second | third |
| --- | --- | --- | --- |
| `d8849938`, plain, two copies | 29.0 | 19.0 | 18.7 |
| `23d9ff6a`, clustered, three copies | 40.6 | 27.6 | 23.4 |

The profile is flat: sorting and encoding 20%, the generator 17%, the network 11%, the disks 10%, the exchange 9%, and the rest is compilation, collection and control.
In `CostPerRowTest`, deep paths' load went from 46 to 66 bytes sent for each row, and its query from 55 to 7. Lineage's load went from 25 to 41, and its query from 74 to 44.
The realistic universe's load went from 7 to 22, since rows in the order of their haloes pack far better than rows in the order of a hash.

100 million rows on 8 nodes of two threads, on a quiet machine of 32 cores, three runs of each in turns. Deep paths came first, on cold code.

| seconds | `d8849938` | `b90447d8`, until the third copy |
| --- | --- | --- |
| lineage: load | 1.89, 1.93, 1.87 | 3.48, 3.40, 3.31 |
| lineage: first run | 9.21, 8.46, 8.35 | 5.06, 4.81, 4.61 |
| deep paths: load | not captured; 4.5 in another run | 7.55, 7.00, 6.79 |
| deep paths: first run | 9.31, 7.58, 8.47 | 4.62, 4.19, 4.15 |

So the aim of a load as fast as the old plain one is missed by 1.6 to 1.8 times. The first runs include the other changes of that time.
On 8 virtual machines of 2 cores, in one run at `3d3c071e`, 1.2 billion rows took 87 s for the universe and 147 s for the forest, against 23 to 32 and 56 s for the old plain loads.
The forest wrote 104 GiB, about six times its size: the staged blocks, the sorted runs at the owner and at the backup, and the three copies.

## What went wrong
- **Tiny loads.** A file in each of 24 partitions made a load of 100 rows take 176 ms for 87, and one of 400 such relations 16 s for 6. An upload of a new relation of up to 1,024 rows now stays in its one file: 3.9 s.
- **Symbols.** Four million names outgrew a small node's heap, which a plain load never noticed. The load fell back on storing its blocks, as designed. But each later attempt
  filled the heap again, and made another load's clustering fail. Index builds and merges now keep further symbols off the heap. That load takes 13 s for 8.
- **A load waited for queries,** since its stage took a heavy query's place and obeyed its limits. It now has places of its own, and a negative id, so that users' queries are numbered as before.
- **Who is staged.** For a moment after the commit, backups copied the blocks that were about to be deleted; `CostPerRowTest` noticed. And the entry of a plain load from before the upgrade read as staged.
- **Drills that crash an index build** had none left to crash. Their inputs are now clustered by the second column.

## What is left
- A load's stage checkpointed after 20 s like any other, although its blocks could be scanned again. [Faster loads](faster-loads.md) goes on from there.
- A block takes about 100 bytes of the catalogue until its load ends, so 10^12 rows must come as several appends.
- An upload is staged on two hosts, which is a fourth transfer. The command could promise to read regular files again, as the nodes do.
- A wide relation is sorted with all its columns.
