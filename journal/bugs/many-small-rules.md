# A program of 14,000 short rules ended nodes

**How it showed.** A valid program of 240 KB, over two facts, ended one or two nodes with `OutOfMemoryError`.

**Cause.** Every worker gave each rule's source its own vectors for the facts that it fires, 8 KiB a column, and did not charge them. The vectors for the constants of expressions were not charged either.

**Fix.** A worker has one firing at a time, so `DeltaScheduler` now has one set of vectors. The rest is charged to the stage, so a program that does not fit fails alone and says why.

**Test.** `ManyRulesTest`.
