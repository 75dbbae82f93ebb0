# Ordered groups

**The problem.** The language had no order. The ten heaviest of 40,000 haloes had to be found by counting heavier ones, which joined all pairs and took over 100 s. Medians were computed elsewhere.
The new operators had to be exact, spread one giant group over the cluster, spill, and need no recovery protocol of their own.

## Options

| option | verdict |
| --- | --- |
| A heap of k rows in each partition, as a new kind of store | Not built. It serves only limits, and needs its own checkpoints. |
| Sketches of quantiles | Not exact. |
| A range `Route`, and a full sort for everything | A full sort of 50M rows takes 20 processor seconds, against 12 for a median and 4 for a limit as built. It also sends every row, which costs more on real machines. A new route would have entered the stored format. |
| **A running total at the seal, over ranges whose weights are counted first** | Chosen. All the rest is ordinary clauses, so spilling, replay and the rebuilding of lost parts came free. |

A limit keeps the totals under k. A quantile starts each group's total below zero, and keeps 0 and 1. A rank sorts the bounds, of weight 0, among the values, of weight 1.
The same operator adds up the histogram. A sorted output labels each range with a number whose routing hash rises with it, so the partitions are in order with no new route.

Splitters order rows by their group's hash and then by their keys. So nothing has to know which groups are large: a small one falls in one range, and a giant one in many.

`stddev` keeps the exact sum of squares in higher digits of the integer that holds the sum. Two passes would have needed no new arithmetic, but give 0 for three neighbouring integers near 2^63.

## Figures

50 million rows of (id, one of 100 snapshots, mass), on four nodes of two threads, beside DuckDB on eight threads with its table in memory. These are single runs on a busy machine, so the processor seconds say more.

| seconds (processor seconds) | first version | now | DuckDB |
| --- | --- | --- | --- |
| median of all | 2.0 (12) | 1.9 (15) | 2.5 to 2.8 (4 to 5) |
| three quantiles for each snapshot | 5.6 (44) | 6.3 (52) | 4.4 (6) |
| ten heaviest of each snapshot | 2.2 (17) | 2.3 (18) | 2.7 (21) |
| all rows sorted | 2.3 (20) | the same code | 2.1 (16) |
| every row's rank | 14.8 (144) | the same code | 5.5 (19) |
| ten heaviest of all | 1.25 (8.4) | 0.65 (3.6) | 0.01 |
| `stddev` of all | 1.4 (11) | 0.56 (4.5) | 0.05 (0.4) |

The limit gained from a cutoff: the tenth sampled row proves that no later row is wanted, so no histogram is needed. `stddev` gained from adding up adjacent rows of a group before looking for its totals.

**The last three miss the aim of twice DuckDB's time.** A scan alone costs us 25 to 35 ns a row, and a limit makes two. Stored relations have samples of their own, which could save one.
A rank sorts twice as many rows as there are, joins the result back, and spends a quarter of its time on a histogram that is not reduced where the rows lie.

## Wrong guesses

- We drew 16,000 rows to get 4,096 splitters, but a table's statistics keep only one row in sixteen. Drawing four times as many did not speed up the band of quantiles, whose cost is three scans that each search the splitters and probe for every row.
- Windowed rows were first written as ordinary runs. The plan interpreter passed some 2,000 programs with that, and the engine's own assertion failed on the first: a descending order is not a run's order.
- At first every random program had a limit or a quantile, so none was planned as a small query. That hid a crash of `stddev` there, until small queries learned limits.

Two of some 3,000 random programs derived one table twice, with the right answer (seed 809 of `PlannedOrdersTest` is one). The cause was [a late error check](../bugs/table-dropped-before-its-check.md).
