# Checking release 0.3 from outside

**On `bf73956f`, in 140 faults and 3,043 answers, no answer was wrong or partial, no acknowledged data was lost, no snapshot went back, and no node exited. Promise 4 was broken once.**
The checker was a model that wrote none of the code. It read the engine only to find the sizes at which mechanisms begin, and where to count them.

## Method

Clients recorded what they sent and got back, and checkers then read the record. Every node was a process with TLS. `bin/fault-run` made one record. The other four came from two Python programs that are not in this repository,
which give each node a network namespace, and compute the right answers with numpy and scipy. Whole answers are compared, and PageRank to a relative 10⁻¹⁰. Snapshots are compared by their sizes and a sample of keys.

| record | seed | nodes, cores | work | faults | on the leader | answers | most seconds to a new answer | most `lost_seconds` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mixed | 10310 | 6, 4 | 13 clients load, save, refresh, tag, back up, add fields and ask `why` | 61 | 29 | 418 | 42 | 42 |
| cost | 10311 | 4, 4 | queries of two minutes, with one fault each | 4 | 1 | 1,645 | 15 | 48 |
| `bin/fault-run` | 10312 | 6, 4 | racks, damaged disks, hostile and oversized queries | 12 | at least 2 | 221 | 17 | 148 |
| large | 10313 | 10, 9 | 14 programs, a relation of 137 million rows, and repeated loads of 9 million | 30 | 15 | 452 | 10 | 17 |
| wide | 10314 | 50, 12 | ten of those programs, over up to 400,000 rows | 33 | 14 | 307 | 19 | 16 |

Nodes were killed, paused, wiped, put on old disks, drained, and cut off in one or both directions. Links were narrowed and reset, and racks and whole clusters were killed. Beside the faults, the mixed, large and wide records had 761 stops
of 20 to 600 ms, and 78 spells in which a node ran 1.5 to 4 times slower. Of the answers, 2,222 are lookups in the cost, large and wide records. The four Python records have 265 snapshots. Other work shared the machine.

## What the runs used

No setting lowers the thresholds of tasks or relays, so the clusters and the data were sized to pass them. Nothing reports tasks or stand-ins, so in the large and cost records a Java agent wrote a line on entry to nine methods.

| mechanism | evidence |
| --- | --- |
| tasks | In the large record, 21 stages ran as tasks, in 1,549 attempts. Loads and seals began 4,600 parts. Of its 30 faults, 18 came within 3 s of the start of a query's task. |
| stand-ins | 81 parts were offered to stand-ins. Three times, a node that had just been asked to stand in lost its disk as soon as the load was acknowledged, and once before that. Every load read back with the right count and checksum. |
| relays | The profiles of 61 of the wide record's 62 staged queries show relayed bytes. |
| checkpoints | The long queries of the cost record sent 2.5 GiB of them. Restores of a partition began 145 times there, and 2,484 times in the large record. |
| sums along trees, and negation | 17 answers, of which 11 met a recovery. |
| steps | 15 answers of `pagerank` and `strong-components`, of which 12 met a recovery. One had 150 steps and lost its leader. |

## What a crash cost

Each query ran once undisturbed, and then with a fault at 65 to 85% of that time. The node stayed away until the query ended.

| query | fault | seconds undisturbed | fault at | seconds with it | `lost_seconds` |
| --- | --- | --- | --- | --- | --- |
| shortest paths | a node cut off | 157, and later 86 | 110 | 134 | 13 |
| sum along trees | a disk wiped | 124 | 104 | 135 | 1 and 25 |
| sum along trees | a node paused | 124 | 97 | 149 | 48 |
| PageRank | the leader paused | 115 | 87 | 123 | 6 |

No query restarted or sealed a stage twice, and none was delayed by more than 48 s against its quickest undisturbed run. These are single runs, and the first row shows that the machine's speed varied by nearly a factor of two.

## What broke

- **Promise 4.** In `bin/fault-run`, a count that outgrew its memory reported 79 s lost for a rack of two nodes, and no other fault explains that. It resembles [the known runs of crashes](../bugs/crashes-with-spilled-state.md), but was not traced.
  Another 27 delays of 60 to 290 s were excused by overlapping faults, so that run does not show that the promise holds for them.
- **A repeated submission got a 404,** where the manual promises a 410, in 2 of about 550 requests that were sent to two nodes at once. Its finished query was being dropped at that moment. Nothing ran twice.

## Verdicts

The numbers are those of [the list of promises](../../verification/promise-list.md), which also marks the promises that other known issues break.

| verdict | promises |
| --- | --- |
| held | P1 to P3, P5 to P7, P9, P10, P12 to P18, P21, P23, P26 to P33, P35, P43, P44, P46 to P48, P51, P55, P57, P58, P63, P68, P73, P79 to P81, P90 to P92, P104 to P106, P111 to P113, P115, P117, P118, P122, P141 to P143, P148 to P151, P153, P156, P157 |
| broken | P4 |
| held here, but broken in [the first pass](#the-first-pass) | P36, P37, P67 |
| held here, but broken by a known issue | P41 (crashes are listed; the estimate was not judged), P42 |
| not checked | P8, P11, P19, P20, P22, P24, P25, P34, P38 to P40, P45, P49, P50, P52 to P54, P56, P59 to P62, P64 to P66, P69 to P72, P74 to P78, P82 to P89, P93 to P103, P107 to P110, P114, P116, P119 to P121, P144 to P147, P152, P154, P155, P158 |

A promise that held may have clauses that were not tried:

- No run cut the power, filled or slowed a disk, changed a clock, moved, recovered or upgraded a cluster, or used the Python client or the console. A killed process keeps its unsynced writes, so a missing sync would not show.
- No run had separate machines, more than 50 nodes, a partition that is sorted in slices, or a stage that gave up its tasks. Relays never ran together with tasks of queries, and the 50 nodes had little data.
- The cost of a single fault was not measured for components, tasks or loads.
- Of P149, only the rows were checked, and not when they first show. Of P150, only that loads survive: with one link narrowed to 20 or 40 Mbit/s, one load in four was still unacknowledged after 40 s. Of P153, only that shares add up and that a load shows as committed.
- One change to the engine came after the checked commit: `a6370ed1`, which paces the centres of components. A short run with it, on `b18ecd77` with seed 10315, six nodes and little data, had 15 faults, 215 answers and no complaint. It may not have reached the changed code.

## The first pass

It had 172 faults, while the code was still changing, and found no wrong answer and no loss.

| record | commit | seed | faults | complaints |
| --- | --- | --- | --- | --- |
| mixed | `9bbd18ad` | 10301 | 41 | Two mistakes of the checker |
| large, on 4 cores | `9bbd18ad` | 10302 | 31 | One mistake of the checker |
| wide, on 8 cores | `9bbd18ad` | 10303 | 21 | [Two coordinators passed `--memory`, and a snapshot could not be read](../bugs/fifty-starved-nodes.md) |
| large | `759b47fe` | 10304 | 33 | None |
| cost | `759b47fe` | 10305 | 4 | A sum along trees took 239 s in place of 172; one mistake of the checker |
| `bin/fault-run` | `77d8f7f7` | 10306 | 15 | The loss of a rack with the leader reported 60.4 s |
| cost | `77d8f7f7` | 10307 | 3 | The 404 |
| mixed | `77d8f7f7` | 10308 | 24 | One mistake of the checker |

The checkers were eased in five ways before the last check, and not during it:

- A late copy of a submission may get a 410 that names its query.
- A refresh may fail if another client did save its relations meanwhile.
- A command may give up while every node is down.
- A stage may make one node's lost share of a table again.
- The cost of a crash leaves out the time that the remaining work takes longer on one node fewer. That brings the 67 s above down to 44. The last check passes without this allowance.

Copies of the last records were doctored in 86 ways, such as a changed value, a missing row, a lost append, a snapshot that goes back and a stage that is sealed twice. The 21 Python checkers noticed all 86.

## The manual beside that of `4719ff91`

The five promises read as before. These lesser statements have become weaker:

- A silent node with work on it is evicted after 6 to 10 s, not 1.5. A node that is four to eight times slower may keep its work for 45 s, not 5.
- A snapshot shows no rows of a large stage without recursion until that stage ends.
- A very large load needs room for seven copies, not four.
- A field may be loaded for only some snapshots, with a note.
- A large relation stays in several segments, so a repeated row may stay stored twice.
- Third copies may wait for a minute while queries run, which the manual did not say before.

The list had claimed more than the manual: that `lost_seconds` covers the loss, where the manual calls it an estimate, and that `drop` always works. It now has the manual's words or its exceptions, and P149 to P158 are new.
