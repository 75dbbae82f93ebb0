# How rules are evaluated

**Overtaken in part.** [A load](loads-as-tasks.md) is no longer a stage, and [large stages without recursion](stages-as-tasks.md) no longer use the exchange.

The engine must run any rule shape with no global rounds, stay small enough to reason about through a
crash, and not lose to one good thread.

## Weighed on paper

What is said of other systems is from their papers and from the design notes that this project started
with. Those figures are not our own.

| way | what we took, and what we left |
| --- | --- |
| rounds (BigDatalog, GraphX) | A barrier for each of 900 snapshots, at the slowest machine's pace. Left. [scheduling.md](scheduling.md) measures a barrier in this engine. |
| logical timestamps (differential dataflow) | They buy retraction, which a fixpoint over fixed input does not need, and there is no known cheap recovery. Left. |
| asynchronous, first come first served (Myria) | We took the split between merging and termination. Without merging and order it was reported to do 8 to 11 times the joins. |
| merged deltas, best first (Maiter) | Taken, and extended to joins. |
| a cluster-wide window on priorities (delta-stepping) | Reported to idle workers for little gain. Left; local order gave 1.01 to 1.1 joins an edge on 64 million edges here. |
| delegates for hubs (HavoqGT) | Taken, as sliced indexes ([hubs.md](hubs.md)). |

## Everything is a stage

An index build, a stratum and each phase of an aggregate are the same thing to the engine: stores,
pipelines, a fixpoint, a seal. So there is one recovery path and one file format, and the planner can plan
each stage when the sizes before it are known. It turned out to matter more than expected: components by
contraction ([components.md](components.md)) needed one new kind of store and one new source, and no change to recovery. The price
is a commit and a seal for each stage, 10 to 20 ms, and independent strata overlap only if the planner
puts them in one stage.

## Rows that pass through an exchange are not stored

The simplest design stores every intermediate result, so that there is only one kind of message. Lineage
would then hash, keep and checkpoint a row for every particle of every ancestor, twice over. So a pipeline
can continue in another partition, with nothing kept. That needs credit in levels (`Credits`), and a rule
that such rows keep the generation of the firing that they came from. Only the second was subtle: see
[recovery.md](recovery.md).

## Vectors, not generated code

Operators are ordinary loops over 1,024 rows. The time goes into waiting for memory, and a loop over a vector
overlaps those waits where a fused loop over one row cannot. A compiler was built later, to compare, and
gained nothing ([compiled-rules.md](compiled-rules.md)).

## Facts have numbers

A store is rows in order of arrival, with a hash index of row numbers beside it. Keeping keys in the hash
table itself would save a cache miss for each merge, but rows would move when it grew. With stable numbers,
a set's pending facts are a suffix, its stamps are one mark a generation, its checkpoint is whatever has been
appended, and a scan of input is the same `Cursor`.

Best-first order comes from a lazy quicksort (`BestFirstQueue`) and not from a heap or from buckets of fixed
width: it moves entries in sequential passes, and needs to know nothing about the range of the values.

## Snapshots are tables

The starting design served snapshots from checkpoints, with their ancestry committed so that none could go
back. Here a snapshot is written like a result, merged with the one before. It cannot regress whatever
happens to checkpoints, at the cost of writing the output twice more for each look.
