# A crash could fail a query that holds many symbols

**How it showed.** A query made two million symbols on four nodes. With one node killed it failed, since its symbols needed too much of the
heap.

**Cause.** Symbols are on the heap, which cannot spill, and the survivors take on those of the lost partitions.

**Fix.** Once a query has met a fault, or partitions are moving to a node, a node whose queries hold three quarters of their share of the heap keeps further symbols
in memory that can spill (`OffHeapSymbols`). They may take as much as all the nodes' heaps. A damaged spill among them makes the node begin the next epoch
with new symbols, as if it had crashed. A query that has met no fault has the same limit as before, so a flood of symbols still fails soon.
Symbols off the heap share one lock, since a spilled line cannot be verified while it is written, so such a query is slower until its stage ends.
The heap's symbols lose a sixteenth of their 4 GiB of addresses, and a running stage has a new field in the log.

**Test.** The drills `CRASH_WITH_MANY_SYMBOLS` and `CRASH_BEFORE_MANY_SYMBOLS`, `InterruptedQueriesTest.noInterruptionFailsAQueryWhoseSymbolsFillTheHeaps` and `SymbolDictionaryTest`.
