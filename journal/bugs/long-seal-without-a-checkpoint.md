# A crash late in a long seal repeated the whole pass

**Found by** a tester of `d16884d6`, on real processes with slowed code.

**How it showed.** An index build read its input in 35 seconds, and then sealed for 170. A node was killed when 6 seconds were left. The query ended 105 seconds later, and reported 103. The answer was right.

**Cause.** At the fixpoint, a stage that has no checkpoint yet leaves it to the seal to get its rows onto a second disk. It went back on that in a long seal only after a fault, or before a handover.
So the new owners had nearly all the finished parts, but nothing that said what their partitions covered. The stage went back to its start, and the second pass sorted those partitions' rows again for its checkpoints.

**Fix.** Every seal that has lasted ten seconds allows whole checkpoints, once the stage is old enough to want them. For an index, a partition's checkpoint only names its finished part.

We did not let a finished part stand for a checkpoint. A part that cannot be published again is built from the partition's rows, which would then be missing.

**Cost.** In such a stage, an ordering or an aggregate writes and copies each partition's rows as a run, beside the rest of the seal. In one pair of runs on slowed code and a busy machine, an ordering of 32 million rows took 105 seconds in place of 78, and wrote 529 MB in place of 283.

**What a crash still repeats.** If the victim has a partition that is not yet sealed, the pass is repeated for that one. The pass is short, or it would have had checkpoints.
That was so when we ran the tester's case again, with 52 million rows: the pass of 22 seconds was repeated in 45, and the query ended 60 seconds after the kill. With 64 million rows it had ended after 86, and our one run of that size missed the case.
A tester then met the case with 58 million rows. The pass of 35 seconds was not repeated, and the query ended 39 seconds after the kill. With 46 million it was repeated, and the query ended after 40 seconds, against 60 before the fix.

**Tests.** In `LongSealTest`, `aCrashLateInALongSealDoesNotRepeatAShortPass` and `norDoesItRepeatThatOfAnOrdering`.
