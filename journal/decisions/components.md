# Components

**Overtaken.** The forests below were replaced by [vertex elimination](deep-graph.md#components-by-vertex-elimination), and that by [a flood](flood.md).

## The problem
Passing the least label along links joins every link at least once each way, takes as many hops as
the graph is wide, and is quadratic on a path with rising ids. The target is at most 3 joins an edge
and direction, on any graph. Where the rules' shape proves that labels pass over symmetric links
(`Recognition`), the planner may find the components any way it likes.

There are now two ways. A dense graph has its **giant** component set aside. Any other is united into
**forests**. They replaced **cells**, and an index of all links that both the cells and the giant needed.

| seconds: first run; later ones | cells and an index (`4515226`) | forests and no index (`2fda27b`) |
| --- | --- | --- |
| 900 snapshots of haloes, 53 to 58M edges | 16.2 to 20.4; 11.1 to 13.6 | 8.2 to 9.5; 6.5 to 7.3 |
| path of 10M edges, in the path's order | 3.0 to 3.9; 2.3 to 3.0 | 1.1 to 1.4; 0.9 to 1.0 |
| the same edges in no order | 2.8 to 3.3; **2.3 to 2.8** | 3.1 to 3.6; **3.0 to 3.8** |
| power-law, 64M edges | 9.2 to 12.7; **0.72 to 0.99** | 4.6 to 5.8; **0.86 to 1.26** |

These are three seeds, old and new in turns, on 4 nodes of 2 threads on an 8-core virtual machine whose
host was busy: the old power-law query had taken 0.45 s there half an hour earlier. The answers' digests
agreed. The newer commit also has quicker sealing and exchanges, which the table does not separate out.
The bold figures got worse. On the haloes, joins fell from about 5 an edge to 2, and bytes sent from 70 an
edge (94 at first) to 24.

## Forests
Each partition unites the links that it holds, with an ordinary union-find and no exchange. A vertex then
goes to its owner with the name of its local tree. Where two trees meet in a vertex, the pair goes to a
`LINK` store, which keeps the earlier of two parents and passes the pair of them on. That is union with
splicing, spread over the cluster, and it takes one stage however long the graph is. Three more stages take
labels up the forest, down it, and out to the vertices.

- **Uniting is a source, not a store.** Its rows depend only on the input, so nothing of it is checkpointed,
  and a rewind works out one plot of at most 8 million links again. At first a vector's tails were numbered before its heads,
  so the rows' order depended on the vector size, and a node with another size would have resumed at the wrong row. Vertices are
  now numbered link by link. On 8 million links the two took the same CPU time, within the noise of 10%.
- **Parents are ordered by a hash.** By id, the root would be the label and one stage would go, but a rising
  path would make a tree as deep as itself.
- **Level by level was not built.** On paper a path in no order shrinks only by a third at each level, which is
  16 levels for 10 million links, and as many on the way back. The store does the same work without sealing.
- **Joins** count each link that is united and each probe. Pairs that meet in a store are merges, and are not
  counted: on a path in no order there are about 2 an edge.

### Loads had to keep their order
A halo appears in the links of two snapshots, and blocks were dealt round the partitions, so hardly any two
links of one halo would have met. Now a load is cut into a stretch for each partition, and clients send the
stretches abreast. Equal numbers of blocks were not enough: early snapshots have more haloes, and the first
stretch had 3.6 times its share of the rows. A stretch that outgrows its share now goes on elsewhere. That
about doubled the number of trees, which is still a small part of the work.

### A wrong answer, on the main branch for half an hour
A partition that is sealing drops the rows that a rewind sends it, since it has its share of *the* fixpoint.
But linking has many fixpoints. A partition that was lost during the seal headed for another, and needed the
survivors to pass on pairs that they had never seen. The benchmark found it with a crash at a random moment.
Killing a node as the first part was written gave five wrong answers in five, and after `8a3f5ac` five right.

**The simulator did not find it**, in 2,000 seeds of nothing but components with 927 recoveries in such stages,
nor in 4,000 more once we knew. `PartitionTest` and `LinkingTest` hold the case, and the simulator has since
learnt to `--ambush`: it overhears the waves, and strikes as a stage begins to seal.

Timing was not all that had been missing. With the bug put back, and about four ambushes a seed, 2 seeds of 400 gave
a wrong answer on trees of up to 200 vertices, and 6 of 400 on up to 800, which is what it now draws. It seems that most
dropped pairs only join what the survivors had joined another way. The bug is planted as `LINKS_STOP_AT_THE_SEAL`.

Then we looked for more of its kind, and found none:

| the sound engine, ambushed | vertices | seeds | failed |
| --- | --- | --- | --- |
| as it is | up to 200 | 8,600 | 0 |
| with checkpoints never held off, so that more links are restored | up to 800 | 2,500 | 0 |
| the same, and a query's sealed tables dropped at random | up to 800 | 999 | 0 |

One more seed of the last kind was stopped after ten minutes. Its random rules made 550,000 rows for very slow
workers, and a replay showed steady progress, long after its components were done.

The search is weak in two places. A cut that takes its pairs too early was caught by 1 seed in 600 with checkpoints
never held off, and by none in 400 otherwise. And taking the versions out of the tables' names changed nothing
in 200 seeds with dropped tables, probably because what was made from a lost table is then given up as spent.

### What lost
- **Forests for every graph.** On the power-law graph they took 3.2 s at first against the indexed giant's 6.0,
  but 1.6 s later against 0.45. We had guessed 25 ns to unite an edge, and it is 60 to 100: two lookups that
  miss the cache, on machines where even overlapped misses cost some 25 ns.
- **A table that holds the ids in its slots** (`bf4ded3`) misses once where `KeyIndex` does twice. Alone on one
  thread it took 60 to 79 ns an edge against 88 to 104 on the power-law graph, but 80 to 104 against 96 to 110
  on the haloes, which is where forests are used. It needed four times the memory, and went.
- **An answer placed by vertex** sent 913 MB for 29M edges. Leaving each row where it got its label sends 629.
- **Letting every tree's label climb** was 42M rows of work on the path in no order. Where vertices are their own
  seeds, only a label that betters the parent's name now does, and joins fell from 41M to 33M.

## The giant component
Following Afforest (Sutton, Ben-Nun and Barak, 2018), two links from each vertex connect nearly all of a small
world, and the other links within that giant cannot change a label. The two are the least successor and the
greatest predecessor, since `min` and `max` stores give them. They are kept as an index, and the components
are not. The search stops after 48 hops, so a long tail goes to the forests. A mean degree of 6 sets it off,
and so does skew in the sample, without which graphs with many leaves on a hub were missed.

If what the giant leaves is at most a million links, they are united and then labelled by plain propagation through the forest,
which is [two stages instead of five](scale.md#the-second-attempt).

The links of the vertices that the search misses were at first found in an index of all links, and building
that was most of a first run. They are few, so now each partition is told them and scans its links through a
sieve. Only if they are many is the index built. With everything else the same, on 64M edges and a busy machine:

| | first run | later runs |
| --- | --- | --- |
| index of all links | 5.5 s, 62 CPU s | 0.65 to 0.84 s, 5.2 to 6.1 CPU s |
| scan | 4.4 s, 39 CPU s | 0.75 to 0.90 s, 5.5 to 7.2 CPU s |

That is one sitting. The scan was kept for the first run, and for the disk that the index took; an analyst who
asks more than some 15 times loses by it. Answering the first query by forests and building the index in the second
was not tried, since it only moves the wait.

With 50 million of 268 million edges on one hub, on 16 nodes sharing 8 cores, a first run took 47 s and the next
7.6, with the busiest worker at 1.04 times the mean. With those edges spread, they took 44 s and 9.0 to 9.6, at 1.01.
Both joined 0.21 rows an edge and direction. [Later runs](../runs/sharing-runs.md#hubs) were checked against the direct program.

## Other ways of writing it
Joins for each edge and direction, on a path of 10 million edges in no order. In the path's own order the
first row is 1.0.

| the program | rising or falling ids | random ids | how |
| --- | --- | --- | --- |
| each vertex is its own seed; `min` or `max` | 1.6 | 1.4 | |
| the same with `cc(y, min(l, y))` | 1.6 | 1.4 | the `min` changes nothing |
| a table of seeds | 2.4 | 2.1 | |
| the same with `cc(y, min(l, y))` | 2.2 | 2.0 | components by their own ids, each then offered its seeds |
| a filtered, symmetric relation derived first | 2.1 | 1.9 | both directions are united |
| a condition on the target only | 2.4 | 2.1 | `Gates`: only a path's first and last link are special |
| one rule, over data that has both directions | 2.1 | 1.9 | `Mirroring`: sketches, then a sample, then all |

The row for seeds with `min` is from a path of 20,000 edges in the plan interpreter. We used to test whether that `min` changes
anything, and find the components twice if it did. On the same path that took 2.2 to 2.5 joins, or 3.7 to 4.2.

## Cells, which forests replaced
One vertex in 32 was a centre, cells grew from all centres at once over the index, and each cell became a vertex
of a smaller graph. On 16.7M edges of haloes, propagation took 6.3 s and 4.2 joins an edge and direction, cells by
least distance 3.4 s and 3.4, and cells by first arrival 2.9 s and 2.5. They were indifferent to the order of
the links, which is why they still win where there is none. Keeping both was not worth a third way.

## What is still slow or missing
- **One thread is still far ahead on the haloes.** It is given dense ids and leaves its answer in memory. The answer
  has nearly a row for each edge, and a query that only copies the edges to a durable answer takes a fifth of our
  time: 1.7 s against 8.1 to 8.4, in one sitting.
- Dense ids kept with the input would spare later runs the lookups and the exchange, but not that. They were not built.
- **Directed propagation pays for every hop** of a path with rising ids. We called it quadratic, but priority does its part: paths
  of 10, 20, 40 and 80 thousand edges joined 82, 110, 140 and 190 rows an edge, where rounds would join half the path's length.
  They took 3, 4, 15 and 38 s on a crowded machine, because the least label must still cross every edge in turn. The joins are
  what workers do with worse labels while they wait for it, so a horizon would save those and no time. Jumping from label to label
  would be sound where vertices are their own seeds, but costs a logarithm's worth of joins on every graph, and was not built.
- Snapshots show each vertex with the name of one of its trees, and then stand still until the answer is sealed.
  With a table of seeds, or a giant, they are empty until the last stage.
- Links that a recursive stratum derived have lost their order.
- A graph of symbols gets no giant, because a sample holds only symbols' hashes.
- With few seeds (one to 4,096 links) labels are simply propagated, so that a lookup touches only its
  own component. One seed on a very long path therefore pays for every hop.
