# Plans without cliffs

**Overtaken in part.** [The library was timed beside DuckDB again](../runs/library-beside-duckdb.md), after further tuning.

**Result.** Seven slow spellings are now rewritten, and five of them are within twice a version tuned by hand. **The aims beside DuckDB
were missed by far.** The library runs at 0.43 times DuckDB's speed, where the aim was 2, and analysts' programs at 0.21, where it was 1.5.

Times are from two nodes of two threads, on four cores of a machine whose load was 40 to 90. "Before" is `4c4e0964` and "after" is `f0cecc3f`, which has other
changes too. Each is one sitting. Three sittings in turns were tried, and their output was lost. DuckDB's own times moved by 1.4 between the two sittings,
so **a gain under 1.5 shows nothing**. Every answer was compared. Sizes of 20 and 200 million rows, and the time of small queries, were not measured.

## Slow spellings
`bin/benchmark --optimiser tuned --rows 20M`, the best of three, in seconds.

| program | as written | by hand | mended by |
| --- | --- | --- | --- |
| `band-join` | 0.27 | 0.34 | `BinRangeJoins` |
| `range-join` | 0.22 | 0.29 | the same |
| `none-is-greater` | 0.52 | 0.29 | `CompareWithExtremes` |
| `least-of-closure` | **0.77** | 0.38 | `PushDownExtremes` |
| `closure-with-counter` | 0.04 | 0.04 | `CounterBounds`, `PathSums` |
| `closure-in-its-readers-recursion` | **0.26** | 0.03 | magic sets within a stratum |
| `closure-with-a-second-rule` | 3.19 | 2.72 | `LinearizeClosures` |

The sixth makes only twice the joins of its peer, but copies all 400,000 links into the recursion, and so is no small query. Letting `RecursiveInlining` take
a relation with two readers did not help (0.40 s against 0.05), and was not kept. We did not find out why.

**A grid, not a sorted seek.** Runs are ordered within a key, but these joins have no key. Every row would have to visit every partition, and only one
dimension would be used. A grid is hashed like any key. The seek was not built.

**Counters.** `n + 1` in a recursion could overflow, so no pass would touch it. But a set keeps every row on the way, and no table holds 2^48 rows. The
overflow therefore occurs in no run. The price is that a query which ran for ever, in a part that no answer needs, may now complete. Proving the
graph acyclic would cost a pass over all of it.

## Analysts' programs
Fifteen were written from the language's page, before the optimiser was read. The last five were not run until the work had ended.
`bin/benchmark --library --rows 10M`, the best of two, in seconds.

| program | before | DuckDB | after | DuckDB | what changed in the plan |
| --- | --- | --- | --- | --- | --- |
| `mass-function` | 0.21 | 0.05 | 0.25 | 0.04 | |
| `satellite-counts` | 1.02 | 0.04 | 0.87 | 0.03 | fewer stages, but all groups are summed |
| `tully-fisher` | 0.64 | 0.02 | 0.32 | 0.02 | no index by snapshot |
| `mass-loss` | 0.60 | 0.44 | 0.62 | 0.27 | |
| `newborn-haloes` | 0.61 | 0.20 | 0.28 | 0.13 | a scan in place of an index for a negation |
| `heaviest-haloes` | 0.98 | 0.08 | 0.27 | 0.06 | no index of a projection |
| `major-pairs` | 1.62 | 0.59 | 0.84 | 0.31 | the helper is sealed by its reader's key |
| `progenitor-mass` | 0.90 | 0.25 | 0.67 | 0.19 | |
| `star-formation` | 0.40 | 0.24 | 0.36 | 0.17 | |
| `lone-centrals` | 0.62 | 0.11 | 0.41 | 0.10 | as `major-pairs` |
| `merger-rate` | | | 0.99 | 0.24 | |
| `overweight-haloes` | | | 1.02 | 0.08 | |
| `stripped-particles` | | | 0.41 | 0.06 | |
| `velocity-grid` | | | 0.27 | 0.27 | |
| `early-giants` | | | 1.53 | 0.18 | |

The library went from 0.38 to 0.43, and its worst is `from-galacticus`, at 0.15. Sealing by readers' keys and inlining took `mergers` from 25 stages to 21.
Lineage's query sends 30.7 bytes a row for 34.1. `CorrelateCounts`, shared groups, and the quick rounding in `ExactSum` were not timed by themselves. They follow
profiles: counting every id was about a third of `mergers`, and rounding sums 6% of `descendants`.

**The limit.** A scan with one test costs about 30 ns of processor a row, or 75 ms here, and a stage 30 to 50 ms. Three stages and two scans therefore take 0.25 s,
which is more than DuckDB needs for twelve of the fifteen. No plan can reach the aim. This catalogue also comes in order of snapshot, which probably lets DuckDB skip blocks,
whereas ours is in order of hash. What is left:

- Faster scans, and stages that cost less.
- The logical passes run again before each stage. Planning took about 1 s of a cold `mergers`, and they were half of it.
- A recursion from a few thousand galaxies still indexes the whole catalogue.
- A relation of 30,000 to a million keys is too large to copy to every partition, and no Bloom filter takes its place.

## Planning a join again
The first design kept the search for a join order, with pessimistic estimates, and started again once another order seemed cheaper than the work done. In the
drill `REPLANNED_JOIN`, that estimate was 290,000 to 1,800,000 for the same rows, depending on the sample. One seed gave up after 131,000 joins of 180,000, and one never.
A semi-join reduction needs no estimate, and starts at 32,768. It costs four stages for each further atom. It was not timed on real processes.

The drill found three defects:
- A new leader skipped a review, and the next comes only when the joins have doubled. `ExplosionReview` now asks at once.
- A snapshot by the query's owner prevented the new plan. That now holds only for recursions.
- A node that restarted lost its count of joins, which cost 119 s. `StageMetrics` had told a restart only by the node's busy time.

The drill's data, and its limit on joins, were enlarged until the slow order was chosen at all. It was then wrong twice, and its limit on lost time was left as it is. The twin cluster without faults could get another layout, and so a query a third as long; now no hub is sliced.
And the script slept past the query's end, which the checker counted as lost time; it now stops waiting. After that, seeds 1 to 12 pass, three of which had failed.
