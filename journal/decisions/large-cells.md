# Large cells

**Overtaken in part.** [A later entry](answers-by-label.md) changes what follows the flood, and the flood now [begins with scouts](scouts.md).

**Decision.** A large flood narrows with the root of its keys, so that its cells fit every node's memory. Two hundred machines then use [the broadcast plan](broadcast-cells.md), and regroup no vertex.

**Why.** On 200 machines, components of 30 billion edges [took 1,139 s](../runs/where-the-time-goes-at-4719ff91.md). Of those, 438 s and 51 of the 122 bytes an edge went on grouping the vertices by cell and on the graph of cells.
The broadcast plan has neither, but about 700 million cells of 16 bytes did not fit a node.

**No figure here is from 200 machines.** They are single runs on three crowded cores, where processor times vary by a third, or else they are counted. The counts come to about 60 bytes an edge, so **the target of 40 is missed.**

## The options

These are counted for each edge on 200 machines. They leave out the flood's offers and checkpoints, and the copy of its cells.

| design | bytes | verdict |
| --- | --- | --- |
| group the vertices, as before | 70, measured | It stays for symbols, and for cells that do not fit. |
| the same as tasks, with a backup that makes its own answer | about 35 | It still sorts every vertex, and floods 700 million cells in their turn. |
| keep small cells, and let each node ask for its own by a bitmap | about 5, and 7 for the graph of cells, and 13 for the answer | Not built. It needs a new protocol, and another way to find each cell's best seed. It is the design for more than 300 machines. |
| **large cells, broadcast** | 7 for contacts, 4 for seeds and labels, and 13 for the answer | Built. It takes four times the hops, but no new kind of stage. |
| only roots as centres | 17 | It leaves no contacts in a forest. But to learn which keys are roots takes a message for each edge. |

## Hops and cells

One key in D is pending at first. A script flooded six million vertices of a forest in lockstep, and the engine flooded 40 million on three nodes.

| D | script: hops | vertices in a cell | engine: hops | vertices in a cell | the flood's ns an edge |
| --- | --- | --- | --- | --- | --- |
| 100, as before | 185 | 44 | 189 | 46 | 609 |
| 300 | 582 | 118 | | | |
| 378 | | | 578 | 113 | 630 |
| 478 | | | 731 | | 652 |
| 550 | 1,078 | 178 | | | |
| 2,000 | 3,940 | 282 | | | |
| 8,000 | 15,657 | 333 | | | |

However slow the flood, a vertex becomes a centre if its turn comes before all its ancestors'. So cells cannot grow without limit.

D is the root of the keys over 131,072, and at least 100. That is 270 for 64 machines and 478 for 200, where we expect 230 million cells and 340 million would fit.
A smaller D is better if a hop costs over 25 ms more, but too many cells fall back on grouping, so we kept the margin.

On 30 million edges of the realistic graph, D of 478 left 3.3 million contacts, where 100 left 9.1 million. At full size that graph would probably still be grouped, since five contacts a cell are broadcast.

## What each change gains

| change | before | after |
| --- | --- | --- |
| Broadcast in place of grouping, on three nodes: stages; bytes sent and written for each edge | 7; 36 and 43 | 3; 24 and **51** |
| Bytes of a generated contact | 7.5, among 60 million cells | 5.75 with no key; 4.3 among 268 million, with numbers in blocks, and a partition's own cell first |
| Bytes of memory that the planner counts for a cell | 16 | 6.25. A bitmap with ranks finds the labels |
| Seeds that a node sends on 200 machines, counted (`BestSeeds`) | nearly 150 million | about 31 million. The sender's combiner has 2 million slots for 13 million components |
| Bytes of an offer among 1,200 partitions, without headers | 12, and 13 after a rewind | 10.3, and at most 10.8 after twelve |

- Uniting 268 million cells took 48 ns a contact, which now overlaps the fetch, and then 33 ns to number them. That is four cache misses of 12 ns, and decoding.
- Every node asked for a broadcast table's parts in the same order, so 16 holders would have served all 200 nodes. Each now begins at its own place. This was read from the code, and not measured.
- A backup could never make its own copy of a grouped answer, since its recipe lacked the labels. It now can, if both inputs have been copied.

## Wrong guesses

- That only broadcasting stood in the way. The search for the best seeds sent a row for nearly every vertex, as grouping does. On eight machines the combiner hid that.
- That a contact took 3.4 bytes. The first generator of contacts was a linear permutation, which packs.
- That the best seed could be found by reporting only the least ids. A filter that drops only beaten seeds needs no second round, and works for any ids.

## The five methods

None was deleted.

| method | where it is still needed |
| --- | --- |
| propagation | It is the ordinary recursion. |
| sampling | On 30 million power-law edges a repeat took 11 processor seconds and 1.5 bytes an edge, and a flood 19 and 5.4. With 6 million edges into a hub they took 8.5 and 4.8, against 11 and 6.2. First runs were no better than floods. |
| broadcast cells | Every deep graph whose cells fit. |
| grouped cells | Symbols, graphs of very many small components, and more than about 300 machines. |
| vertex elimination | It ends the levels of grouping if the labels are symbols, or if a level stalls. We did not show that it is quicker anywhere. |

Elimination can go once the later levels find components by the cells' own numbers, and then take each component's best seed with an ordinary aggregate. Those levels could then always broadcast.

## What is left

[A later page](answers-by-label.md) takes up the answer, the uniting and the lost seconds.

| bytes an edge, counted | now | how to lower it | then |
| --- | --- | --- | --- |
| offers, through relays | 22 | Store each target as a partition and an ordinal: 25 bits for 54. | 15 |
| checkpoints | 7, or 13 with the cold replica's | Pack `KeyedStore.save` to the bit, and send the cold replica none. | 5.5 |
| the copy of the cells | 4 | The backup could seal them from its checkpoint, if restoring were cheaper than receiving. | 4 |
| contacts | 7 | With ordinals, an index knows which keys no edge reaches. Make those centres first. | 0 on a forest |
| seeds and labels | 4 | Broadcast the best of a fiftieth of the seeds first. That costs a stage. | 1.5 |
| the answer's third copy | 13 | Let the cold replica fetch the cells, and make the part as the backup does. | 4 |

- **The third copy** needs only `PartFetcher.offered` to take a recipe for a cold replica, if the inputs that it lacks are under half of the part. But a node that makes a part gets no stand-in, so a slow one would hold up the answer. `LagDetector` must first judge making too.
- **The answer takes 13 bytes a row on each of three disks,** where a grouped one took 9. An answer that is only the cells, beside the index and a table of labels, would write nothing. Every reader would then need all the labels.
- **Every node unites all the contacts,** on one thread, so the slowest sets the pace. A node that lags could fetch a finished array from a peer, at 3 bytes a cell.
- **An epoch that begins while nodes unite contacts** reports the rest of that wait as lost. With one node delayed by 90 s, a crash that cost nothing reported 58.
- **No checkpoints at all** would save 10 to 17 s, and cost about 15 s more for each loss or move. That was counted, and not tried.
- **Beyond 300 machines,** solve the graph of cells by further levels. Each node then sends the owners a bitmap of the cells that it holds, and gets three bytes for each. The best seeds follow, as they do now.
