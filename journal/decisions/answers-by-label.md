# After the flood

**Decision.** An answer of components still holds its own keys, but each part is grouped by label. Broadcast tables are borrowed into memory, and a stage answers waves while they are read.

**Why.** On 200 machines, [all that follows the flood took 176 s](../runs/200-machines-with-tasks.md): 14 to seal the cells, 54 for the best seeds, 38 mostly waiting, and 70 for the answer. The aim was 45.

**That aim is missed.** [One run on 200 machines](#what-200-machines-showed) took 203 s, without the last two changes. With them, [a later run](../runs/200-machines-with-less-work.md) took 115 s, on machines that were less uneven.

## The answer

These are bytes for each row on 200 machines, where a part has 25 million rows and a few million labels. The first and last were measured on a part of that size, and the others counted.

| design | in one copy | verdict |
| --- | --- | --- |
| in the index's order, as before | 13.5 | Every row has a label of eight bytes. |
| a dictionary in each part | 9.6 | It needs a new encoding, and gains less than grouping. |
| three bytes a row, and one dictionary for the table | 8.3 | Every reader, backup and repair would need a second table, for a tenth less than grouping. |
| the same, beside the index's keys | 3.2 | **It is the only way to 45 s.** The answer would have to pin the index's files on three hosts through drops, compaction, resizing and upgrades. We could not have checked that in time. |
| **grouped by label** | 9.1 | Built. A key takes 54 bits, and a label is stored once for each run. The stored format is unchanged. |

`RowsByLabel` deals rows into 512 buckets and sorts each by counting. A large bucket is sorted in several loads, so a giant component needs no special case. It takes 300 MB for such a part.

## What each change gains

The first three rows are from a model of the 200 machines' flood, with 191 million cells and 6.1 million components, on one thread of a crowded host.
The others are from four nodes of one thread with TLS, 24 partitions and 60 million edges. One node shared its core with a busy loop, and each build ran three times in a row.

| change | before | after |
| --- | --- | --- |
| Grouping by label: bytes a row | 13.5 | 9.1 |
| The same: ns to make a row | 41 | **54** |
| A cell's parent is a later cell, and one pass numbers them: seconds to unite | 13.2, 12.0 | 10.4, 8.4 |
| The answer's stage: seconds | 5.8, 5.5, 5.2 | **6.0**, 4.3, 3.4 |
| The same: GiB written; MiB sent | 2.6; 846 | 1.5; 512 |
| Borrowing the contacts: MiB written in the search for best seeds | 9.1 | 0.2 |
| Answering waves meanwhile, simulated: seconds reported lost for a crash while one node gets the contacts 40 s late | 39 | 1 |

On 200 machines, borrowing spares each node 2,400 files, each with its parity and an fsync, and 0.8 GB.

Three more changes were read from the code, and not measured.

- **A node could unite all the contacts twice.** They were kept for the next stage only once both workers had left the first, and one worker may begin the next stage sooner. The stages now share them.
- **A growing array was copied in one call,** during which the JVM cannot stop that thread. A collection then keeps every thread waiting, and a gigabyte of untouched memory takes 4 to 11 s. That may be what silenced the leader.
- Parts are asked for owner by owner, 64 or more at a time, so that requests to one node can share a packet.

## What 200 machines showed

The build was `fdbf7e5e`, which groups the answer and borrows the tables. The leader was not replaced, and the answer was exact.

| phase | before, s | now, s | where the time went |
| --- | --- | --- | --- |
| sealing the cells | 14 | 21 | Half of it was waiting. |
| best seeds | 54 | **76** | The mean machine united the contacts in 22 s. It then waited for credit from those that had not, and for their scans. |
| fetching the labels | 38 | 13 | No node began until all had them. |
| the answer | 70 | **92** | All were busy for 40 s, and wrote 4.5 GB where they wrote 7.2. A few slow nodes then made parts for 48 s more. |

Two changes answer that. A node now merges rows while it unites, and begins its part of the answer once it has the labels itself.
And a backup whose threads are all sealing receives a part, for which it can have a stand-in, so a slow node makes six parts where it made twelve. That sends up to 9 more bytes an edge.

## What failed, and wrong guesses

- We first counted 90 s for 200 machines, by taking the slowest to run at half speed. Some run at a quarter.
- "Let a backup whose own parts wait receive an answer's part" gained nothing on four nodes: 3.5 to 5.1 s in six runs, against 3.4 to 6.0, with 5.7 more bytes sent for each edge. It was removed, and came back after the run on 200 machines.
  By our counts, making and receiving a grouped part cost about the same. So the cold replica does not make its own.
- We guessed that four contacts in five come from a later cell. In the model it is 59%, so the others still miss the cache.
- Flooding only from the roots would leave no contacts. But it takes a message for each edge to find them, and the flood then takes as many hops as the forest is deep, which is no fewer than now.
- Uniting the cells by further stages would cost about five of those, at 5 to 8 s each on 200 machines. That is more than every node takes to do it alone.

## The five methods

None was deleted. [The earlier reasons](large-cells.md#the-five-methods) stand, and these are single series on four nodes.

| method | its case | with it | without it |
| --- | --- | --- | --- |
| sampling | repeats on 30 million power-law edges | 1.9 to 2.0 s, and 43 MiB sent | 2.8 to 4.0 s, and 167 to 188 MiB |
| broadcast cells | all after the flood, on 40 million realistic edges | 1.9 s, and 129 MiB | 3.5 s, and 445 MiB |
| grouped cells | symbols, and cells that do not fit | | Nothing else serves. |
| vertex elimination | the last level | two stages of 16 hops in all | A flood of cells took four stages of 221 hops, on a larger graph. |

Elimination has the weakest case, since small graphs are now small queries. It is still all that ends the levels when the labels are symbols.

The realistic graph at full size would have about 81 million cells and 4.4 billion contacts. By the planner's costs it is narrowly grouped, so it gains little from this page.

## What stands in the way

- The answer, as above. Each row is made once or twice, and written three times.
- **A slow owner still unites all the contacts, scans its own cells and makes its own parts.** Both stages could run as tasks, which any holder takes. That needs a task that streams a part, and a dealer that allows for the first tasks' wait for the tables.
  The slow owner would then still have to receive its parts, so an answer's owner must also be allowed a stand-in.
- Sealing and copying the cells is unchanged.
- A node that got the contacts early counts the time since then as undone by a crash, even if it was waiting for a slower one. So `lost_seconds` can still be too high by that much.
