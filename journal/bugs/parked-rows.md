# Parked rows were never freed

**How it showed.** A recursion of nine rows failed its memory quota.

**Cause.** A firing of over a second parked all the rest of its first join, in a set that only grows. Cursors first replaced that for
tables, sets, ranges and aggregates. It remained for a join with a `min`, `max` or `count` store that was followed by another join, since
the join's vector could not be made again once its values had improved.

**Fix.** The cursor now holds that one vector of values, and the resumed join goes on with them. That is sound because a value that has improved
fires by itself. Long firings park nothing, and the code for it is gone. Such a mark has up to 1,024 numbers more, and a checkpoint holds up to 48 marks.

**Test.** `InterruptedQueriesTest.aLongJoinWithImprovingValuesKeepsNoneOfItsRows` failed its quota before. It replaces three tests of the set
of parked rows in `PartitionTest`. `StoreJoinTest` resumes such a join after each step, with values that have improved.
