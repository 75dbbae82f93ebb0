# The deep graph: state as large as the input

**Overtaken in part.** [A flood](flood.md) now finds the components of a large graph, and vertex elimination only ends it.

**Problem.** The institute's graph is 900 snapshots deep and has about as many vertices as edges. At its density, 150 million
edges on each machine of 2 cores, 8 GB and 24 GB of disk, components filled the disks after 240 s, and `height` had 58% of its
rows after 600 s (not our own figures). Unless it says otherwise, every figure below is one run on 8 such virtual machines, with
TLS, on a forest of 1.2 billion edges with scattered 63-bit ids in no order. Their processors differ by up to a factor of two.

## What a row costs

We counted before we built. The network takes processor time on these machines, so sending 16 bytes for each edge takes about
25 s, whether the bytes are an exchange, a checkpoint or a second copy. A hash table, a sort or a scan of as many rows takes 2 to
5 s. So a design is judged by how many such *transfers* it needs, and by what it must probe at random.

| design for components | transfers | probed at random, bytes a vertex | |
| --- | --- | --- | --- |
| local trees, then one distributed union-find (the old one) | over 12 | over 100 | its partitions took turns, and every waiting row was on two disks |
| grow cells from one vertex in 32, then contract | about 12 | 40, all the time | needs an index of both directions. It would just fit 8 GB, and nothing less. Not built again: [it lost before](components.md#cells-which-forests-replaced) |
| hook each vertex to a neighbour, level by level | about 9 | little | a path shrinks to a third at each level, so the stages grow with the graph. Not built |
| state as sorted runs, merged to find duplicates | as the program | none | a frontier is 1/900 of the graph and touches every page of every run, so each hop would read them all. Not built |
| **eliminate vertices in a random order, in slices** | about 10 | 60, for one slice | built, below |

## Components by vertex elimination

This is the node reduction of Sibeyn's external-memory algorithm, run without rounds. Vertices are ordered by a hash. A link goes to
its earlier end, which keeps its latest neighbour as its parent and links every other neighbour to that parent. The order is cut into
*slices* that fit in memory, with a stage for each. The number of stages follows the ratio of state to memory, and not the graph's
depth: 13 at the institute's density, and 4 for a graph that fits. Labels then go up the forest and down again, for the 55% of
vertices that have children, and last every vertex takes its parent's label.

- **The result is not deterministic, and need not be.** The canonical choice of parent (the earliest neighbour, which gives the
  elimination tree) makes a dense graph's tree as deep as the graph is large. But "every vertex except its component's last has a later parent"
  speaks of one vertex at a time, so tables from different runs mix. Each stage's *fill* includes what it inherited, so that holds for it too.
- **Contracting links where they lie** halves the work when a load keeps its order, and is wasted otherwise. A chunk is now contracted only if its
  first thirty-second shares vertices. That depends on the links alone, so a restored partition decides the same.
- **Seeds** are spread afterwards, over components that are named by their own ids. That costs seeded programs a table more, and spares a second
  way to find which vertices have children.
- **Further key columns** are added to every clause and step by `KeyPrefix`. Such links are not contracted in place.

### The exception to the invariant is gone

A partition that is sealing drops what a recovery sends it, since it has its share of *the* fixpoint. Elimination has many fixpoints,
and the old cure was for that one store to go on working while frozen. Now a plan says whether its fixpoint is unique. If it is not, rows
wait in the partition's backlog as they do for one that is paged out, and the partition runs and seals again (`PartitionState`).
`verification/model/elimination.pml` checks that on every tree of five vertices, and finds the wrong answer if a sealed partition drops rows. On four
vertices it finds none, which may be why that bug was so hard to meet.

### A wrong answer that the simulator caught

A checkpoint holds each vertex once, since any parent that it was ever offered will do. That stopped being true when a link from a vertex to
itself began to make it its own parent: a restored vertex could stay a root for good. One of the first 60 ambushed seeds showed it, before the
change had reached the main branch. Restoring a pair now replaces such a parent.

## State beside the index's keys

`height` has a fact for every vertex: 27 bytes each in a hash table, 4 GB in all, beside an index of 2.7 GB that is probed at random. The index
already holds the keys and finds them. So once a `min` or `max` store has a million facts and a sixteenth of the keys of the index that it is joined
with, later facts are an array of values and one of stamps beside those keys: 8 bytes each, or 12 if a value needs 64 bits. A merge then misses the cache six times instead of three. So the switch
also waits until a third of the memory is in use, and a lookup never pays for an array the size of the graph. Facts keep their numbers, so nothing is moved at the switch.

It is chosen by the plan's shape: the store's whole key is the key of an index that its facts probe in their own partition.

**A wrong guess.** With the state in 1.4 GB we expected `height` to run in memory, and it made 0.5 million facts a second and machine. Two of the
eight nodes had begun to take turns, and the frontier piled up on them. They had seen the index being read back into the cache, after the index build's freed
memory had pushed it out, and taken that for thrashing. Reading back now counts only once it exceeds what the cache can hold, and two seconds of it
give free memory back to the system. (Giving it back at the first sign had every stage fault its memory in again.)

## Recompute or checkpoint

Checkpoints were 40% of the bytes of an elimination stage. A stage that has no deep recursion is now marked `RECOMPUTE` by its plan, and
`CheckpointPolicy` decides when it needs checkpoints after all.

**A wrong guess.** We first gave every such stage a fixed grace of 20 s. Components went from 399 s to 571 s: most stages last a little longer than
that, so each sent its whole state just before sealing it. A stage of one pass is now judged by what its recomputation is expected to cost. Any other has the grace
only until a fault, because it is redone in full and a run of crashes would never let it finish. We never got back to 399 s. Some of the rest is
checksums, which came in meanwhile, and some is the machines; we did not separate them.

## What we measured

Every digest equals the one that follows from how the graph was made.

| 8 machines, 1.2 billion edges; seconds | no fault | a machine lost |
| --- | --- | --- |
| components | 399 (first build), 571 (fixed grace), 553, **478**, 483 (48 partitions) | **514**, while labels climbed. The fullest disk had 5.1 GB left |
| shortest paths | 106. The previous version took 98, at a quieter time | see [first runs](first-runs.md) |
| `height` | 291, of which the index took 65; 333 | 425 in the recursion, and 516 during the index build |

**`height` with a loss misses the bound** of the fault-free time × 8/7 + 60 s. The runs of 333 s and 516 s were back to back on the same machines,
so the bound was 440 s. The index took 151 s instead of 100, and the recursion 365 s instead of 233. The causes are [below](#why-a-loss-cost-too-much). The run of 425 s has no twin: we stopped that by mistake after 380 s.

| components, seconds for 1.2 billion edges | | against state that fits |
| --- | --- | --- |
| 8 GB, and a quarter of the graph, which fits (93 s) | 382 | 1 |
| 8 GB | 478 | 1.25 |
| 4 GB, 7 slices | 602 | 1.6 |
| 2 GB, 13 slices | 1,239 | 3.2, where the aim was 3. The disks had 1.3 GB left, and an earlier build's run was stopped before they filled |

| 200 machines, 30 billion rows | seconds | the machine was lost |
| --- | --- | --- |
| components | 899, where the aim was 900 | at 146 s. That slice took 113 s, and others about 80 |
| shortest paths | 240 | during the index build |
| `height` | 546 | at 203 s, late in the index build |
| lineage | 339, and 62 the second time | during the index build. We have no independent answer at this size; the two runs agree |

Components began on all 200 machines, and the other three on 198 or 199. The first loss destroyed a machine; the others stopped a node's process for good.

## What only real machines showed

- **Hash tables were rebuilt in spilled memory.** Once the budget was spent, a growing table's new slots were a mapped file, written at random. At 200
  machines single steps took minutes, and the new watchdog for stuck threads ended 78 nodes. Tables are now rebuilt in memory, and the watchdog
  counts only time in user code. The same query, which makes the graph with rules, then took 253 s.
- **One stage's spills made the next take turns.** After a loss during an index build, one node saw spilled bytes that were about to be freed, and
  began to page its partitions. The frontier piled up on it, and `height` had 85% of its rows after 697 s. A stage now counts only its own stores.
- **Eight analysts thrashed together.** Admission compared the bytes that a stage moves with the memory, so each of eight queries over 290 million
  edges seemed too small to wait. After 9 minutes none had left its first large stage; alone, one takes 93 s. A hash table and its queues take about four times the
  bytes moved, and a query now claims that. The eight then ran two at a time, and all were exact after 615 s. We did not try eight at full density.
  That factor came from this one workload, and applied only to rows that are scanned straight into a store. So it saw no join, and no elimination that is cut into
  slices. A query now claims the planner's own estimate of each store, by its kind (`StateEstimate`). A recursion from a few seeds still claims almost nothing, because
  no plan tells it from a lookup. With 30 million rows, an index build is expected to take 1.4 GB and its rows took 0.55, before the files were made; an elimination
  2.4 GB, and the query's peak was 1.4.
- **Huge pages** behind mapped indexes gave `height` 445 million facts after 71 s, against 352 million.

## Mending the misses

We ran each aim again on four groups of 8 machines. [deep-graph.csv](../../benchmarks/results/deep-graph.csv) has every run, with its group. Builds
changed in other ways meanwhile, runs were single and not alternated, and one build's components took from 327 to 425 s. So small differences mean nothing.

### Why a loss cost too much

Both misses came back: `height` took 443 s against a bound of 425, and shortest paths 175 against 162. We had suspected that
seven machines cannot hold the recursion of `height`, but they ran it with next to no page faults. There were two other causes.

- **One stage built two indexes**, 29 GB where stages have 32. Seven machines had to spill it, at 10,000 page faults a second. The planner now leaves out an index that
  would take a stage past the memory, and asks for it again. The two builds then took 72 s instead of 94, and 90 with a loss instead of 155.
- **Two nodes began to take turns for nothing.** They still held 3 GB that the index build had freed, so reading the index back looked like thrashing.
  Turns last for the rest of an epoch, and the recursion took 95 s instead of 32. Freed memory is now given back before such reading counts.
  (The runs of shortest paths below had a variant of that change, which gave it back less often.)

| seconds, on the same machines | no fault | bound | a machine lost |
| --- | --- | --- | --- |
| components | 363 | 475 | 387 while labels descended; 376 in the answer's seal |
| shortest paths | 103 | 178 | 122 in the index build; 130 in its seal; 124 in the recursion |
| `height` | 278 | 378 | 299 in an index's seal; 321 at the recursion's end, with a later build |
| `height`, on slower machines | 378 | 492 | 397 in an index's seal; 364 early in the recursion |

### Components

We had meant to take checkpoints out of the elimination, and found that it had none. The waste was in two other stages.

| stage | before | after | change |
| --- | --- | --- | --- |
| labels climb, in the last slice | 86 to 96 s | 57 to 84 | A shallow recursion fires its facts in the order in which they lie. Best first, it read them at random, queued every improvement, and had narrow credit windows |
| every vertex takes its label | 69 to 75 s | 58 to 81 | Its exchange is its rows' last hop, so only restored partitions need them again, and it goes without checkpoints (`Channel.isLastHop`) |
| the whole query, on one group | 379 s | 327, 363 | |

That is 4 to 14%, and the bytes exchanged are the same 84 GB. We counted one more design and did not build it: an index of the whole forest by parent, which
saves one of five exchanges and adds most of a copy.

**The second change broke the run with a quarter of the memory.** Rows that waited for their partition's turn were dropped only when a checkpoint began, so they now
stayed, and the disks filled after 986 s. A stage without checkpoints now drops them once they have fired. The run then took 958 s, which is 2.7 times as much an edge as a graph
that fits (86 s for 293 million edges), and left 2.1 GB on the disk that we watched. With half the memory it took 539 s.

### Eight analysts

Admission did not see the state of components, and judged memory by all of `--memory`, a third of which stages cannot have. Three of them and an index build ran
together, and after 6 minutes none had left its first stage. Now they run one at a time. Of two components, three `height`s and three shortest paths, six were exact after 1,727 s.
We had to stop at 1,857 s, with the seventh half done and the last waiting.

Where the disks had 2.9 GiB to spare, `height` was refused at once, but components only after 75 s. A spanning forest now counts among the tables that are
certain; a drill shows that, and we did not run it again on machines. The certain part is a third of what components need, so a query in between still fails only when the disks are full.

### The rest

- **Cancelling** was answered within 0.15 s in an elimination, a seal and a recursion. The workers of the node that we watched were idle from then on.
- **Snapshots of components** had 272, 491 and 542 million rows after 15, 114 and 220 s. Each took 12 to 22 s.
- **The time left** now follows the last ten seconds, and covers shallow recursions and seals. It does not foresee the seal, and is still several times too low when cheap pipelines come first.
- **A long query**, shortest paths at 2,400 fares an edge, lost three machines in turn, each replaced by an empty one. It was exact after 977 s, and each loss cost 7 or 8 s.
- **Rows of 25 columns**, about 190 bytes on disk, made 146 million edges no slower for components (42 s against 40 and 45), and a little slower for shortest paths (20 s against 16 and 17).

## Still open

- **A run of crashes with memory short is very slow.** With half the memory, a node was killed every 40 s, eight times, and was back 5 s later. A slice that takes 31 s took
  440, and four recoveries reported 62 to 95 lost seconds. The query did advance, and we stopped it in its seventh slice. A node that returns gets no partitions during a single pass, so
  they piled up on three machines. Letting them return (`36cfd192`) spread the work, but the slice still took about 430 s, with up to 92 lost, so we took that out.
- **A deep recursion whose index exceeds the page cache all but stops.** With half the memory, shortest paths made 157 million of their 300 million facts in 30 s. Then the state pushed
  the index out, and they made 0.13 million a second, reading 1.5 GB a second on each node: every hop reads the whole index. We stopped the run after 312 s.
- Of the designs in the first table we built one for components, and one for keyed state. They were not raced against each other.
- One of 1,200 ambushed seeds (5001) reports 61 lost seconds, with memory short and several old disks. [Half of that was a wrong clock](runs-of-crashes.md#what-the-cluster-said-it-had-lost).
