# Lineage

**Overtaken.** These rewrites became [passes of the optimiser](optimiser.md), and the counts are [made in slices](counting-in-slices.md).

## The problem
On 268 million rows `rules/lineage.dl` took 37 s at first and 12 s with everything kept, against DuckDB's 8.8 s
and one thread's 0.83. A profile of 100 million rows showed where. The first run built two indexes of `member`,
and then sent every traced row through two exchanges and into a hash table of witnesses. Later runs read a kept
join, but still put 35 million witnesses in that table, only to read its size. The growth that we could not
explain was never explained: the table is gone.

The figures here are from 100 million rows on 4 nodes of 3 threads, on 12 cores of a machine that other work kept
at a load of 20 to 60. They are single sittings, good to about 30%. [performance-runs.md](../runs/performance-runs.md)
has the quiet ones. Every answer had the same digest.

| design | first run, s | CPU s | later runs, s | CPU s | MB sent |
| --- | --- | --- | --- | --- | --- |
| two indexes; a kept join from the second run (`4515226`) | 12.0, then 8.5 | 172, 104 | 2.1, 2.2 | 23 | 376 |
| a particle's rows together, counts kept, best candidate first | 12.0 | 127 | 1.9 to 2.1 | 16 to 19 | 48 |
| and a sieve, runs merged at the sender, two sets bypassed | 11.7 | 123 | 1.2 to 1.3 | 10 | 35 |
| and [quicker index builds](hot-loops.md) (`386e27c`) | 9.8; 7.4 once compiled | 104; 74 | 1.1 to 1.2 | 9 to 10 | 35 |
| and direct slots, no early checkpoints (`e856eec`) | 6.2 once compiled | 62 | not run | | |

## Placing a particle's rows together
`member(p, s, h), member(p, s - 1, a)` joins a relation with itself. With one index by particle, each group is
joined with itself in the nearest cache (`Seeks`, `GroupIndex`), and no row is exchanged. Snapshot numbers are
close together, so they are their own slots. That, and not checkpointing the first 8 s of a single pass, took the
counting stage from 3.4 s to 1.8; they were not timed apart.

Two other placements were only reasoned about.
- **By snapshot**, a halo's count would be finished where it is made. But there are 900 snapshots and, at the
  institute, thousands of partitions.
- **Counting in each particle's partition first**, and sending counts. A typical halo has 20 particles, which hash
  to 15 of 36 partitions, so little would merge, and nothing would on a large cluster.

Groups sorted on disk would make a lone search logarithmic where it is now linear. Lineage makes few of those, so
the table format was left alone.

## Sets moved whole
If the recursion only says which haloes are wanted, a halo gets all of its witnesses or none, and only their number
is read. So `KeptCounts` counts them for every halo in one pass, and keeps that: a row for each pair of haloes
that share a particle. The recursion walks those rows.

We had rejected this once, because it "keeps most of an answer". That worry stands, and a reader comparing us with
programs that count afresh should use the first run. What changed our mind is that the first run is *cheaper* this
way, since it needs one index and not two, and that the table does not depend on which galaxies are asked about.
It is the merger tree, which cosmologists build once anyway. A query from 16 seeds or fewer is still planned
lazily, so that someone trying out rules on one galaxy builds general indexes, and not a table for each attempt.

Set-valued stores with bitmaps were not built. They would speed up the merging of witnesses, which no longer happens.

## The best candidate first
`arrival` wants each particle's first snapshot in any ancestor, and as written looks up all 900. `Optimism` takes
each key's best candidate, checks only that, and joins in full only the keys whose candidate failed. On our
universe few fail. On data where most do, it costs two local passes and four small stages more than before.

It also removed the last use of an index by halo, but for finding the galaxies' own particles. A query that has
already derived a thousandth as many rows as a relation has now scans it instead. The scan at first took 60 ns a
row, nearly all in failed lookups, and a bitmap of the wanted keys (`Sieve`) took it from 0.6 s to 0.13.

## Hops
Half of a later run is now two recursions of 900 hops, at about 0.3 ms a hop.

- Taking two of three stores out of the cycle (`Bypass`) took the first from 0.45 s to 0.3.
- We guessed that the rest was threads waking up. On 40 million rows, in two rounds of three runs each:

| seconds for `ancestor`'s 900 hops | first round | second round |
| --- | --- | --- |
| as it is: spin 30 µs, then sleep | 0.24 to 0.27 | 0.25 to 0.26 |
| yield for 400 µs before sleeping | 0.21 to 0.22 | 0.17 to 0.22 |
| one network thread, not four | 0.21 to 0.24 | 0.23 to 0.24 |
| both | 0.19 to 0.23 | 0.14 to 0.18 |

That is a quarter at best, bought with cores that other queries could use, so neither was kept; they were flags
that were never committed. Each hop is some 36 frames between 12 workers, and their system calls are probably what
remains. Avoiding those would take a copy of the tree on every node, which would win a benchmark and could not be
done for the institute's 30 billion rows, where 900 hops do not matter.

### On 81 machines
They do matter: on 200 machines a hop took 25 ms, and 1,800 of them were half of a repeated query. We reproduced that on 81 virtual machines
of 2 cores, with 3 billion rows and every galaxy asked about, so that each machine had the institute's frontier. One cluster ran all of these,
once each, with the views kept. The pauses were switched in a build that was never committed. Every answer equalled the constructed one.

| seconds for repeated lineage | two recursions in turn | side by side |
| --- | --- | --- |
| a link rests 10 µs for each byte, up to 32 ms, as it did | 53.3 | 31.8 |
| a quarter of that | | 23.3 |
| no rests unless the workers are busy | 31.8 | 21.9 |
| no rests and no budget, ever | | 21.3 |
| no rests, and always a budget of 1,400 writes a second for each core | | **15.4** |

- **Side by side** (`DropImpliedGuards`). `ancestor` read `parent`, and so waited for all 900 of its hops. But it asks only about haloes that are
  `matched`, which a short induction shows, so it can read the counts itself. Evaluating both as one recursion would need no proof. It was not
  built, because it joins two growing relations, which costs memory in just the cases that cannot be foreseen. The price of the pass is that
  the second recursion applies the filter again.
- **Rests.** A rest in proportion to the last write makes the next write larger, so even this thin flow settled at the longest rest. We had expected
  no delay at all to be best. But then packets took 85% of the processors, and rows queued behind them. So a node whose workers have time
  to spare now keeps to twice the usual budget, and a busy one rests as before. That mixture was not itself timed on so many machines. Below 49
  nodes nothing has changed.

With the last row's settings a first run took 35.6 s for 55.0, and its counts, which send most, 20 s for 19. One galaxy took 3.3 and 3.7 s, after a
first query of 17 s that indexed `member` by halo. A machine among 200 has 28 links for these 16, so its hops should be slower by up to that ratio.

## Other ways to write it
Six other lineage programs were written and run on 30 million rows, to see what only suited ours.
- With `t < s, t >= s - 2` for "one or two snapshots before", the join paired every snapshot with every other:
  6.7 billion joins and 9 s. `Bands` makes that two equalities, and it takes 0.2 s once its counts are kept.
- A count outside any recursion went through the hash table: 1.3 s, and 1.0 s grouped instead. It is counted again
  by each query, since it may be the answer itself. `--save-as` keeps it.

`PlannedSelfJoinsTest` runs random relatives of these programs, one after another on the same data, against the
reference evaluator. 9,000 of them agreed.
