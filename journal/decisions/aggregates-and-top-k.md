# Top-k, sums, ranks and planning, beside DuckDB

**The aims are still missed.** They were twice DuckDB's speed on the library, 1.5 times on analysts' programs, and at most twice its time for ordered groups.

## The problem

A profile of all 25 programs on the catalogue was flat, as [before](plans-without-cliffs.md). A table of each stage's processor time for each row was more use. It showed five kinds of waste.

- The logical passes ran again before every stage. Nearly a third of `infall` passed between its stages.
- An exact sum looked up three limbs in a hash table for each row, and a standard deviation eight.
- An aggregate read every column of its relation, only to tell rows apart.
- A limit scanned two or three times, and a rank sorted twice.
- A scan probed a table with the same key as if the keys came at random.

## Each change

These are processor seconds on two nodes of two threads, the best of two to six runs. The machine's load was 50 to 200 on 32 cores, and unchanged stages varied by a third, so **a gain under 1.5 shows little**.
The catalogue has 10 million haloes, `big` 50 million rows, and the rank 5 million. Every answer had the old build's digest.

| change | measured on | before | after |
| --- | --- | --- | --- |
| `TopRows`: each sender holds its best k | the ten heaviest of each of 100 groups | 16.7 | 1.4 |
| | the ten heaviest of all | 1.8 | 1.1 |
| `TopKBounds`: skip blocks | the same | 1.1 | 0.55 |
| `LimbWindows` and `DenseGroups` | `stddev` of 100 groups | 16.1 | 6.7 |
| | `stddev` of all | 4.7 | **5.5** |
| `TermCache`, and numbering a window's rows in one pass | the same | 5.5 | 3.7 |
| `DeterminedColumns`, and perhaps a warmer compiler | the same | 3.7 | 2.2 |
| A rank's histogram leaves out the bounds | that stage | 4.5 | 1.05 |
| A rank's key is reversed, so that runs are in its order | the sort's stage | 7.1 | 4.5 |
| `MergeSearch`, with `DeterminedColumns` | `velocity-grid` | 1.5 | 0.9 |
| `CompareWithExtremes` leaves groups of one row alone | `overweight-haloes` | 7.4 | 1.6 |
| `LogicalPlanCache` | seconds between the stages of `infall` | 1.35 to 1.85 | 0.73 |

The loops for float division and truncation follow a profile, and were not timed.

## Old and new in turns

Only two turns fitted, at a load of 180 to 440, each the better of two runs on new processes. Old is `4aa94659`. DuckDB ran afterwards on four threads, on data of the same distribution.

| seconds (processor seconds) | old | new | DuckDB |
| --- | --- | --- | --- |
| ten heaviest of all | 0.98 (3.0), 2.5 (2.7) | 0.35 (0.8), 0.49 (1.1) | 0.014 |
| of each of 100 groups | 4.0 (14.6), 11.0 (17.3) | 0.63 (1.7), 0.83 (2.3) | 0.55 |
| `stddev` of all | 0.91 (2.9), 2.1 (2.4) | 0.81 (2.3), 1.1 (**3.6**) | 0.16 |
| of 100 groups | 3.4 (12.6), 4.8 (9.9) | 0.97 (3.5), 1.4 (5.0) | 0.17 |
| rank | 4.4 (13.3), 12.5 (14.6) | 3.6 (10.5), 4.3 (14.1) | 1.1 |
| `overweight-haloes` | 2.0 (5.7), 5.5 (6.3) | 0.76 (1.8), 0.67 (1.6) | |
| `velocity-grid` | 0.64 (1.6), 1.5 (1.2) | 0.26 (0.7), 0.42 (0.9) | |
| `infall` | 5.4 (11.7), 7.8 (14.1) | **10.8 (17.9)**, 7.7 (15.8) | |

So the gains of one group's deviation and of ranks are **not confirmed**. With five runs each, `infall` took 6.1 s (new), 6.8 (old) and 4.6 (new), all with 13 processor seconds in its stages. Of those times, 0.7, 1.8 and 0.8 s lay between stages.

## Why these designs

**Top-k.** [The first design](ordered-groups.md) rejected a heap in each partition, since it would need checkpoints. In the sender it needs none. A row is dropped only if k better rows exist, which is a fact about the relation and survives any fault.
The best rows wait until the next flush. A filter that sent them at once would send nearly all of a table that rises. The cutoff from a sample served only limits under 32 with no groups, and is gone. Limits over 128 still use the histogram.

**Sums.** The deviation was already combined before sending; the cost was in combining. Any limb that a row has touched must be reported, even at 0, so that a larger slice supersedes a smaller one.

**Unique keys** are used when a stage is planned, and not by a logical pass. An append ends the proof, and a pass would then change the names by which views and saved aggregates are followed.

**The kept plan** holds no samples, which can take megabytes for each input. `KeptLogicalPlansTest` requires the same stages with and without it.

## Wrong guesses

- We expected limbs in a group's own row to take 4 ns a term. They took about 20, and the deviation of one group got slower. Nodes inline little, so each access off the heap is a call. An array on the heap in front takes about 7.
- We took the 5 seconds of `overweight-haloes` for its mean. They were a `max` relation with a group for every halo.

## What is left

- A deviation costs about 45 ns a row, where DuckDB took 8. Decoding takes a quarter of it. One group's terms could be added with vector instructions.
- The ten heaviest of all take three stages, each longer than DuckDB's whole query.
- A rank still sorts its bounds beside its values, carries every column, and joins the result back.
- A count with nearly as many groups as rows (`merger-rate`) fills a hash table that combines nothing.
- Most of the library begins by indexing the whole catalogue, at 170 ns a row, and then runs up to 22 stages of 50 to 200 ms. Creating their files was 9% of a profile.
- Realistic lineage was not worked on.
