# The library, stage by stage

**Result.** No program has clearly become slower since `d8849938`, and about half of them take half the time or less. Eight faults of planning were mended.
**The aims beside DuckDB are still missed**; [the record of runs](../runs/library-beside-duckdb.md) has the table.

Figures here are from 10 million rows on two nodes of two threads, on four cores of a machine whose load was 45 to 110 on 32 cores. Each is the best of two or three runs
in one sitting. Unchanged stages varied by a third, so bytes and rows say more than seconds. "Before" is `697a3d57`.

## Had anything become slower?

The library had gone from 0.6 times DuckDB's speed to 0.43. But the first figure came from one node of 16 threads, and the second from two nodes of two threads on a busy machine.
In one setting, `d8849938` took 1.2 to 3.7 times as long on each of the library's 19 programs. Of the 15 analysts' programs, `newborn-haloes` (0.52 s then, 0.62 s now) and
`satellite-counts` (1.21 and 1.19) had not gained. The digests agreed, except for `infall`, whose rules have changed, and `star-formation`, which has [a sum over a join](sums-and-merged-rows.md).

## Fixed costs, and costs for each row

| share of the processor time, by thread | the library | analysts' programs |
| --- | --- | --- |
| workers | 37% | 40% |
| sorting and encoding tables | 15% | 12% |
| creating, syncing and deleting files | 12% | 10% |
| the optimising compiler | 8% | 6% |
| waves, the leader, its log, the network, planning and garbage collection | 28% | 32% |

No method has 8%. A stage that seals nothing takes 20 ms, and 0.02 s of processor. One that seals 150,000 rows takes 120 to 170 ms and 0.35 s, and one that copies 64 rows to every partition
takes 60 ms and 0.16 s. So the fixed cost belongs to the table, not to the stage: 24 partitions on two hosts, with parity, make 96 files.
A row costs 35 to 65 ns to scan and aggregate, 150 ns to index, and 250 ns to exchange and probe.

## Each change

All were built together, so each row names the stage that only that change touches.

| change | measured on | before | after |
| --- | --- | --- | --- |
| A demand keeps the tests of its own columns (`Demand`) | `early-giants`, rows joined and merged | 30 million | 1.2 million |
| | its seconds, and those of processor | 2.5, 7.6 | 0.5, 1.0 |
| A constant's share of a column comes from the sample (`JoinEstimate`) | `merger-rates` | quadratic | [see below](#merger-rates) |
| A large index waits for a stage with no recursion, where it needs no copy (`Worklist`) | the index of `progenitors`, MB sent and written | 101, 294 | 28, 72 |
| | its processor seconds | 4.3 | 1.9 |
| A join finds rows by a narrow index, and fetches their other columns by the unique key (`AccessPathEnumerator`) | the last stage of `merger-tree`, MB sent | 70 | 5 |
| | its processor seconds | 2.8 | 0.9 |
| Sums of many scattered groups send their terms (`PartialAggregation`) | the first stage of `descendants`, processor seconds | 15.7 | 9.4 |
| | that of `gadget4-trees` | 8.5 | 5.4 |
| Tables go uncopied from 65,536 scanned rows, not from a million (`CopyPolicy`) | the last four stages of `gadget4-trees`, processor seconds | 2.1 | 1.1 |
| | four stages of 150,000 rows in `main-branch` | 1.5 | 1.1 |
| A small stored relation is copied to every partition only if that saves more than a stage costs | `main-branch`, stages | 12 | 11 |
| Of two plans that cost the same, the one that knows where its rows are wins (`JoinOrder`) | the last stage of `from-galacticus`, MB sent | 259 | 175 |

**Sums.** A halo's 32 terms lay in 24 partitions, so summing in place combined almost nothing, and sent each exact sum as several rows. The figures are from a trial that turned all aggregation
in place off. The rule that was kept applies only to sums with over 65,536 groups, of which a typical one has under three terms in a partition. Counts were left alone: `merger-rate` has a hub, so it then needed
two stages, and took 4.8 processor seconds for 3.6.

**Uncopied tables** cost more after a crash, since a chain of small tables is then rebuilt link by link. The limit of 20 seconds on all of them together is unchanged. That cost was not timed.

## Merger rates

`halo(h, -1, _, _, _)` was estimated at one row, because nearly every descendant is unique. In truth every 64th halo has -1. The trees from those roots were then taken for a thousand haloes,
and became the demand of a recursion. With the sample's share they are as large as the catalogue, and [the rule that said so](whole-box-programs.md#merger-rates) is gone.

The same shape over 20,000 haloes made 1,040,000 joins before, and `PlannedDemandTest` now holds it under 160,000. On 2 million haloes the program took 15.0 and 10.4 s without the rule, and then 9.3 and 8.9 s with it, on warmer nodes.
With magic sets off it took 8.2 and 7.5 s, and all digests were equal. So demand still costs something here: the final counts are restricted to their bins, which are nearly all bins, and `merger` is copied for each reader.

## What failed

- **No parity for a query's temporary tables** would have halved their files. But a load's tables are sealed with the same role, so they lost their parity too, until the scrubber came.
  `CostPerRowTest` showed that, as bytes written during the next query. The gain was at most 3% of the processor time, and the change was dropped.
- **We suspected the waves and the commits** of making small stages slow. An empty stage has all of those, and takes 20 ms.

## What is left

- Small tables should share files. That changes what is stored.
- A tiny derived relation takes one stage to derive, and another to copy to every partition. A count takes a further stage to become the answer.
- Every table's sample of up to 4,096 rows passes through the waves and the log. By the profile that is about a twentieth of a query of small stages.
- A demand is still judged before any stage has run, so another wrong estimate could give another quadratic plan.
