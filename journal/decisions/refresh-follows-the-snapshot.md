# A refresh that costs what the new snapshot costs

This follows [the first design](refresh.md), whose choices stand.

## The problem
From about 300,000 haloes, the tree builders ran afresh at every refresh, and said so only to `--explain`. `accretion-histories` took 45 s to refresh and 3.6 s to run again.
Where a refresh did continue, the cluster wrote 100 to 200 MB during it, for 7 MB of new rows.

Unless it says otherwise, a figure is from three nodes of one thread and 24 partitions, which shared three cores of an overloaded machine. The data has 930,000 haloes and 6.5 million
particles' rows in 96 snapshots, in which 2% of the haloes merge each time. Times are single runs and differ by a third, so trust the counts more.

The roofline is a hundredth of a fresh run: 0.1 to 0.2 s. The operators of a refresh do take about that.

## Causes, and what each change gained

| cause | change | by itself |
| --- | --- | --- |
| Above 131,072 rows, `correlate-counts` turns the check of unique ids into a subquery. Delta rules had no form for one, and a check's rows are never kept. | A check was empty, so it needs only the rules for gains. Those ask a subquery again for each group that a changed row touches. | `overlap-trees`: from a whole run of 9 to 14 s, to 4.0 to 4.4 s. |
| Compaction merged every input, output and kept relation whole, a second after each refresh. | A relation of over 131,072 rows that refreshes read or write is merged only in tiers. Its last three segments stay apart. | 120 to 210 MB written during a refresh became 5 to 11 MB. With no merge beside it, the same `overlap-trees` took 1.7 s and not 4. |
| A probe by particle touched every block of every snapshot. | `SegmentPruning` follows the segments' bounds through sums such as `t = s + gap`, and reads only the segments that can join. | Not timed apart. `RefreshCostTest` shows that no stage reads the old particles. |
| Every virtual relation's delta took a stage, and so did rederiving and indexing suspects. | A delta of up to three clauses is unfolded into its readers. Suspects are rederived in the stage that finds them, and sealed as an index. A set's new rows are sealed as its segments lie. | Stages: 7 to 5 for `overlap-trees`, 15 to 12 for `gadget4-trees`, 13 to 9 or 10 for `sublink-trees`. |
| The passes ran again whenever any index was built, and finished deltas were unfolded again at every stage. | The passes are not shown indexes. A relation that has a table is not defined again. | The passes run once. They were 18% of the planner's samples. |
| A set was kept if it looked smaller than the estimate of its input. | The input's true size is used. | One table of a row for each halo fewer, in each builder. |
| A program that follows the last snapshot's haloes replaces all that it derived. Deleting and rederiving that took 103 stages. | `WholesaleChange` sees from the first deltas that a quarter of some relation is lost, and that what rests on it is an eighth of all rows. The query then seals an empty table that records why, and goes on afresh. | `accretion-histories` on 26,000 haloes took 38 s against 4. It is now within twice a rerun, plus 2 s. On 40,000 haloes it takes 29 stages, where a fresh run takes 26. |
| A rule with five aggregates has up to 32 clauses for each delta rule. | Small kept relations are derived whole when a rule reads more than two. With 256 clauses more than twice the program's, the query goes on afresh. | Not measured. |

## Results
The aim was 5% of a fresh run, or a second. **It is missed.** The last refresh of each row had the digests of a fresh run. The slowest refresh of each is the first.

| program | haloes | fresh run | refresh | share | joins, fresh and refresh | MB written |
| --- | --- | --- | --- | --- | --- | --- |
| `overlap-trees` | 0.96M | 5.7 s | 1.4 to 2.5 s | 26% | 11.4M, 0.13M | 5 |
| `sublink-trees` | 0.96M | 9.3 s | 3.1 to 4.4 s | 37% | 20.6M, 0.27M | 7 to 10 |
| `gadget4-trees` | 0.96M | 11.0 s | 3.6 to 4.9 s | 33% | 15.9M, 0.31M | 8 |
| `overlap-trees`, 3.5 particles to a halo | 9.4M | 25.8 s | 1.7 to 1.9 s | 6.5% | 102M, 0.93M | 18 to 21 |

The other two builders were not run at that size. For the history, 2,000 haloes to a snapshot were loaded up to the 6th or the 896th, and four snapshots were then appended:

| program | 7th to 10th snapshot | 897th to 900th | joins, early and late |
| --- | --- | --- | --- |
| `overlap-trees` | 1.5 to 1.8 s | 1.4 to 2.1 s | 28,000 to 32,000; 25,000 to 27,000 |
| `gadget4-trees` | 3.9 to 5.3 s | 3.0 to 3.5 s | 62,000 to 66,000; 63,000 to 67,000 |

The ninth ran afresh, and its joins are left out: the catalogue passed 16,384 rows, below which nothing is kept. So small a refresh is no quicker than a fresh save, which took 1.6 and 3.9 s.
900 real appends were not tried.

### Why `merger-rates` runs afresh
On 40,000 haloes it said that `primary_time` had not been kept. That recurs with 420 haloes in each of 96 snapshots, and the cause is that each refresh is optimised anew.
A relation that a pass makes is known by its definition (`SavedIdentities`), so it has no former rows if the pass chose otherwise last time. Here two passes are near their thresholds:

| run | `magic-sets` restricts `primary_time` | `sort-for-nearest` applies | said not to be kept |
| --- | --- | --- | --- |
| the save | yes | no | |
| first refresh | yes | yes | values and bounds of restricted `primary_time` |
| second | yes | no | restricted `primary_time` |
| third | no | yes | values and bounds of `primary_time` |

**This is not mended.** The remedy is to record those choices with the save, and to repeat them for as long as a refresh continues. That alone would not help this program.
With 2,100 haloes in each of 20 snapshots the plans were the same, and all three refreshes still ran afresh, since it traces its trees from the last snapshot's haloes and names each branch by its last halo.
It would also have to name a branch by its first halo, which no new snapshot changes.

## Options that lost
- **Running the deltas as a small query,** on one node in memory. It was weighed, not built. The delta rules are chosen by which deltas turn out empty, so one plan for all of them would have many times the clauses.
  The first step reads too much to fetch, and the last must write segments, so two or three stages remain. Its answers pass through the leader, which rules out snapshots of 100,000 haloes.
- **Making the third copies of deltas at once,** and not after the last stage. It took the 0.7 to 0.9 s off the end of `gadget4-trees`, but the stages grew by more, since temporary tables got three copies too and the cores were the limit.
  A run of 3.5 s became 3.9 to 5.7, though an index that another program had left was being extended in those runs too. It was taken out.
- **Giving up after half of a fresh run's time.** It would cancel refreshes that were about to win, and make plans depend on the clock.
- **Deriving only the replaced strata whole.** In the library those are nearly all of the program.

## Wrong guesses
- That planning was most of the cost. Of 40 s of processor time in three refreshes, the planner had 2, the workers 3, and the threads that write, copy and merge files over 20.
- That an atom which uses a value that may fail could be ignored for bounds wherever it came from. Unfolded clauses then lost the proof that new groups have no former rows, and joins rose by a third. Only the rule's own failures count.
- That a relation of one row whose value changes dooms all that reads it. A recursion that reads only its group is not disturbed, as an older test showed.

## What stands in the way of a second
- A stage of 10,000 rows takes 0.1 to 0.25 s, and planning the next 0.05 to 0.15. Each table is 24 files on two or three hosts, whatever its size, and `gadget4-trees` stores eleven.
  Aggregates that follow each other need a stage each. A second needs levels within one stage, and small segments in one file.
- The first refresh after a save reads the one large segment, and builds the indexes that later ones extend.
- An index or a tier that is merged makes one refresh dearer than its neighbours. That is a logarithm of the history on average.
- `forests` walks each tree whose label changes, so its cost grows with the trees.
- A rule that must be checked for arithmetic errors as written is still checked over whole relations. In the tree builders those are lists of snapshots.

**Tests.** `RefreshCostTest`, `RefreshesAgreeTest.onRulesThatBoundsOrFusingSimplify`, `RefreshTest`, and Python's `test_trees_are_continued_among_tags_and_restores`.
