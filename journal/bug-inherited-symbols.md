# A crash can fail a query that holds many symbols

**How it showed.** A query made two million symbols on four nodes. With one node killed it failed, since its symbols needed too much of the
heap.

**Cause.** Symbols are on the heap, which cannot spill, and the survivors take on those of the lost partitions.

**Fix.** No fix was tried. The dictionary would have to move into memory that can spill.

**Test.** `DrillsTest` expects `CRASH_WITH_MANY_SYMBOLS` to fail.
