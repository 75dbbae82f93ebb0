# Eight means of a wide table failed for want of heap

**Found by** a tester of `7143d708`, on real processes.

**How it showed.** Eight means over 140,000 rows of 25 columns failed on nodes of 1200M and four threads, with advice to use fewer symbols. There were none.

**Cause.** Every worker made a `ScanWindow` and operators for each aggregate when the stage began. A window took 128 KiB for each column, which only a key of 16,384 rows needs.

**Fix.** An aggregate has its window and operators only while it has rows to read, and a worker begins no third while two are open. A window starts at one vector, and grows with the keys that it meets.

**Test.** `UnsavedWorkTest.aggregatesOfOneStageTakeTurnsOnTheHeap`.

**Cost.** While two aggregates wait for credit, a third no longer uses the time. That was not timed.
