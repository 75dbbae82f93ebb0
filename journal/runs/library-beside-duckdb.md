# The library beside DuckDB

**Overtaken in part.** [The runs of release 0.3](release-0.3-on-one-machine.md) are newer for the library and for one galaxy.

**The aims are missed.** On 20 million rows the library's first runs have 0.81 times DuckDB's speed, where the aim was 2, and seven programs are under 0.7.
Analysts' programs have 0.41 times its speed, where the aim was 1.5. Both are geometric means. The analysts' programs are no longer unseen, since they guided the tuning.

All figures are from four nodes of two threads on eight cores of a 32-core AMD EPYC, and from DuckDB on the same eight. The only other load was the comparison of old and new below, on eight other cores.
The build is `0a4c7779` with [these changes to plans](../decisions/library-stage-by-stage.md). It lacks the later tuning of loads, probes, lineage and components. **Two hundred million rows were not measured.**

## Twenty million rows

`bin/benchmark --library --rows 20M --nodes 4 --threads 2 --memory 4G --loss none`, in one sitting. Each time is the best of three first runs, and every answer equalled DuckDB's.
[The SQL for `lineage` has since become 16% faster](../decisions/middling-stages.md#beside-duckdb), which would make its ratio 0.52 and the mean 0.80.
The SQL does not check its input, and does not make its answer durable.

| the library | Accrete, s | DuckDB, s | our speed over DuckDB's |
| --- | --- | --- | --- |
| `shortest-paths` | 0.45 | 1.42 | 3.16 |
| `shortest-routes` | 1.53 | 2.63 | 1.72 |
| `components` | 1.73 | 2.97 | 1.72 |
| `breadth-first` | 0.70 | 1.09 | 1.56 |
| `main-branch` | 1.83 | 2.18 | 1.19 |
| `gadget4-trees` | 3.45 | 3.64 | 1.06 |
| `formation-time` | 1.64 | 1.67 | 1.02 |
| `merger-tree` | 1.63 | 1.54 | 0.94 |
| `descendants` | 3.93 | 3.71 | 0.94 |
| `sublink-trees` | 4.54 | 3.69 | 0.81 |
| `ex-situ` | 2.78 | 2.07 | 0.74 |
| `progenitors` | 0.86 | 0.63 | 0.73 |
| `mergers` | 2.45 | 1.59 | 0.65 |
| `infall` | 3.53 | 2.29 | 0.65 |
| `lineage` | 1.75 | 1.08 | 0.62 |
| `particle-lineage` | 1.39 | 0.62 | 0.45 |
| `forests` | 5.89 | 2.29 | 0.39 |
| `overlap-trees` | 2.21 | 0.85 | 0.38 |
| `from-galacticus` | 1.39 | 0.21 | 0.15 |

| analysts' programs | Accrete, s | DuckDB, s | our speed over DuckDB's |
| --- | --- | --- | --- |
| `velocity-grid` | 0.21 | 0.54 | 2.57 |
| `early-giants` | 0.34 | 0.32 | 0.94 |
| `star-formation` | 0.27 | 0.25 | 0.93 |
| `mass-loss` | 0.77 | 0.57 | 0.74 |
| `newborn-haloes` | 0.32 | 0.23 | 0.72 |
| `major-pairs` | 0.94 | 0.64 | 0.68 |
| `mass-function` | 0.15 | 0.07 | 0.47 |
| `progenitor-mass` | 0.79 | 0.34 | 0.43 |
| `lone-centrals` | 0.48 | 0.17 | 0.35 |
| `merger-rate` | 1.24 | 0.33 | 0.27 |
| `overweight-haloes` | 0.42 | 0.09 | 0.21 |
| `heaviest-haloes` | 0.34 | 0.07 | 0.21 |
| `stripped-particles` | 0.50 | 0.09 | 0.18 |
| `tully-fisher` | 0.23 | 0.03 | 0.13 |
| `satellite-counts` | 0.63 | 0.06 | 0.10 |

## Old and new in turns

The same command with `--repeats 2`, on fresh nodes each time. Old is `0a4c7779`. These four were chosen because their plans had changed.

| seconds | old | new |
| --- | --- | --- |
| `progenitors` | 2.34, 1.76, 1.85 | 1.19, 1.38, 1.31 |
| `merger-tree` | 2.93, 2.61, 2.94 | 2.19, 2.33, 1.91 |
| `early-giants` | 2.47, 2.24, 2.29 | 0.46, 0.48, 0.38 |
| `descendants` | 6.46, 6.70, 6.32 | 3.93, 4.55, 3.99 |

## Slow spellings

These are three passes over [the slow spellings](../decisions/plans-without-cliffs.md#slow-spellings) on one cluster. The first pass meets new nodes, and builds the indexes. The aim was twice the respelling's time.
**One case misses it in every pass, and two more in the first.** Both spellings gave the same digest, except in the last case, which only counts its rows and was not compared.

| seconds | as written | respelt |
| --- | --- | --- |
| `band-join` | 0.61, 0.21, 0.16 | 0.71, 0.25, 0.26 |
| `range-join` | 0.45, 0.17, 0.16 | 0.58, 0.23, 0.21 |
| `none-is-greater` | 1.02, 0.34, 0.34 | 0.52, 0.29, 0.24 |
| `rank-by-count` | 1.57, 0.78, 0.78 | no peer was timed |
| `least-of-closure` | **1.82**, 0.82, 0.63 | 0.86, 0.90, 0.37 |
| `closure-with-counter` | **0.32**, 0.15, 0.09 | 0.11, 0.10, 0.05 |
| `closure-in-its-readers-recursion` | **0.66, 0.26, 0.21** | 0.25, 0.13, 0.09 |
| `closure-with-a-second-rule` | 2.04, 1.68, 1.40 | 1.58, 1.60, 1.35 |

## One galaxy

This is one run of `--scenarios galaxies --rows 20M --tls --repeats 2`. The aim was 50 ms, which `infall` and `ex-situ` miss on warm nodes, and all miss on new ones.

| median ms, and the worst | new nodes | warm |
| --- | --- | --- |
| `merger-tree` | 62, 102 | 48, 67 |
| `progenitors` | 62, 88 | 46, 258 |
| `main-branch` | 66, 108 | 44, 71 |
| `formation-time` | 56, 108 | 42, 53 |
| `mergers` | 73, 140 | 48, 93 |
| `infall` | 83, 103 | 69, 82 |
| `ex-situ` | 67, 82 | 52, 77 |

Forty analysts got 123 answers a second while the nodes warmed up, and then 136, where the aim was 100. Their p99 was 830 ms, and then 541.
Our own time limit ended the run there, so the parts with heavy queries and with a lost leader were not measured.
