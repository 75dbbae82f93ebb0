# Scouts, and the limits of the realistic graph

**Decision.** A large flood first begins eight cells in each partition, its *scouts*, and no others while those multiply. Each partition unites the scouts that meet in it, and gives new vertices their root.

**The target of twice [the limit](#the-limits) is missed by far.** [One run on very noisy machines](#what-200-machines-showed) took 453 s with two losses, against a limit of 14. We had expected 120 to 150.

## The problem

On the realistic graph, over a third of the edges became contacts. At full size that is 4.4 billion among 81 million cells, which the planner would have grouped and flooded again.

[The slow start](flood-width.md#the-width) was meant to prevent that, and **did not work.** While centres are left to begin, offers wait until a partition has a quarter of its width. At full size, no cell would grow until ten million had begun.

## The design

- Scouts' offers never wait. The leader admits other centres once the rows that circulate are under an eighth of the vertices reached (`CentreAdmission`). That needs no clock, and holds on a forest after about eight hops.
- A contact between two scouts is stored only if this partition has not yet connected them (`UnitedScouts`). [The earlier verdict](flood-width.md#contacts), that one partition's contacts close hardly any cycle, holds only among millions of cells.
- An offer's scout is replaced by its root, which is the least. So all partitions soon send the same cell, and it takes no bytes.

No message or stored record changed, since a cell's number says whether it is a scout. A flood of under 262,144 keys a partition has none.

## What each change gains

Four nodes of one thread with TLS and 24 partitions shared five cores of a busy machine. They had 120 million edges from seed 5, and the settings took turns three times on warm nodes. Each row adds one change, and all digests agreed.

| | seconds | processor seconds | MB sent, for the query; the flood | million contacts | stages |
| --- | --- | --- | --- | --- | --- |
| before | 11.8, 11.6, 9.9 | 52, 51, 44 | 2,070; 1,273 | 43 | 5 |
| scouts | 10.0, 10.0, 8.9 | 45, 44, 40 | 1,800; 1,128 | 0.67 | 3 |
| implied contacts are dropped | 9.4, 8.6, 8.6 | 42, 38, 38 | 1,830; 1,130 | 0.68 | 3 |
| offers take their roots | 8.0, 9.5, **9.9** | 36, 41, 43 | 1,580; 887 | 0.66 | 3 |

The last two changes show no gain in time here. With only 192 scouts, the cache of recent contacts already drops their repeats. With 12,288, near the 9,600 of 200 machines, single runs left 8.4 million contacts without uniting, and 0.80 million with it.
Roots save 2 of the flood's 9.4 bytes an edge, which cost little on loopback.

On 50 million edges of the deep forest, the query took 6.7, 6.3 and 6.5 s without scouts, and 6.3, 6.0 and 6.6 s with them.

The planner now also counts a flooded contact as 100 partitions' broadcast rows, where it counted 40. So 4.4 billion contacts are filtered, and not grouped, if the scouts fail. That is counted and not measured:
[at `4719ff91`](../runs/where-the-time-goes-at-4719ff91.md#the-phases) the later floods took about 140 ns of the whole cluster for a contact, and a broadcast row now takes about 160.

## What 200 machines showed

The build had the scouts, and 197 machines that lost a quarter of their time to other tenants. One went silent as the query began, and another was stopped at 60 s. The answer was exact, and the cells were broadcast.

| stage | seconds | MB sent by each machine | where the time went |
| --- | --- | --- | --- |
| the flood | 338 | 2,630 | A quarter was waiting for credit from the slowest machines. The loss repeated 12 billion joins. For 30 s between the scouts and the other centres, hardly anything was joined. |
| best seeds | 80 | 880 | Half of the machines had finished after 47 s. The slowest began its scan after about 70. |
| the answer | 35 | 990 | |

**The query reported 223 s lost for the second loss, where 60 are promised.** A loss is reported until the slowest worker has fired its share again. Meanwhile the flood went from 5 to 12 billion vertices, so the true cost is less, but no run without a loss says by how much.

Two changes answer the rest, and **neither had been timed on such machines when it was chosen.**

- **From 64 million contacts on, and three for each cell, an eighth of them filter the rest.** The few cells of the first layers have most contacts, so a thin sample connects them.
  With that size lowered, two runs on 60 million edges in 500 layers went from 458,000 and 451,000 contacts to 194,000 and 173,000. So each node reads half as many, the sample included. On four nodes the two further stages cost more than that saves.
  If the contacts are spread evenly, the round drops few and is not repeated.
- **The other centres begin at a sixteenth of the width,** and not a 256th, which by count spares twelve waves. We could not tell how much of the 30 s was those waves, and how much a slow machine's backlog.
  On the forest this leaves 1.08 to 1.21 million contacts, against 1.03 to 1.13. An eighth, which the table above has, left 1.10 to 1.25 million. Neither gains time on four nodes.
  **It was taken back, on a wrong guess.** On 200 machines the deep forest was left with 7.2 million cells, where it had had 4.3. But it had as many with a 256th, so the scouts or the other seed cause that.

## The limits

These are for each edge, with 2.32 edges for a vertex, and 150 million edges on a machine. The seconds use [the measured machines](../runs/200-machines-with-less-work.md): 124 MB/s, 1.92 processors, 7.39 ns for a byte, and 19 ns for a random update.

| step | bytes | processor ns | what one machine cannot avoid | limit, s |
| --- | --- | --- | --- | --- |
| the load | 39 | 700, beside the sending | Three copies of 13 bytes, which is the stored size at 80 to 120 million edges. Generating and sorting are counted as for the forest. | 55 |
| shortest paths | 6.0 | 325, before the sending | See below. The bytes are two copies of the answer: 0.42 rows of 7.2 bytes. | 33 |
| components | 11.3 | | One offer of 7 bytes, which is a key and hardly any cell, and two copies of 0.43 rows of 5 bytes. The processors would need about 120 ns, which fits beside that. | 14 |

Shortest paths have the forest's 900 layers, for which a bare program needed 31 processor seconds, with 38 million joins. Here 97% of the edges are joined, which is 108 million more, of 165 ns each.
An offer of 8.75 bytes is sent twice, since a layer's frames would be 7 KB without relays. That is 129 ns. It then makes one random update, and each of its 0.43 vertices reads the index twice. No join is counted as wasted.

## What stands in the way

- **The slowest machine.** It must merge all offers to its vertices, and its credit holds up every sender. Only moving its partitions helps.
- **The first layers.** No scout lies above them, so they are flooded as before. With 575,000 vertices in a layer they left 8 contacts for each. At full size that is 115 to 145 million, and the isolated paths add 30 million.
  Eight times the scouts would spare perhaps two layers of nine, and add up to 90 million contacts among themselves. That was counted, and not built.
- **An epoch before the scouts have begun** leaves the flood without them, since only the first attempt's numbers are known to all partitions. A node that was killed 0.1 s into the flood left 45 million contacts, and an exact answer.
- **The flood's profile is flat.** No method has 4% of the samples, and finding keys has 11% in all.
- **The deep forest gains nothing.** In the search for its best seeds, the slowest of 200 machines united the contacts for about 34 s on one thread, and scanned for 11. Two threads could number the cells only if each root's number were found by another cache miss.
  A flood of 600 hops in place of 950 would save about 17 s of packets, by our count, and cost about 13 s for its further cells. Neither was built.

## Tests

The simulator's graphs are too small to have scouts. `ScoutsTest` kills a real node in such a flood. With the threshold taken out by hand, the drills of floods passed on ten seeds or more each. On real processes, the answer was exact with a node killed 0.1, 1.6 and 4.2 s into the flood, the last time the leader.
