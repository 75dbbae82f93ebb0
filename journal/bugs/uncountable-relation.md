# One ordinary load slowed every query

**How it showed.** After a load of 4.8 million different symbols, submitting any query on a stored relation took 1.8 s in place of 0.2 s.

**Cause.** Linking a program listed all data sets. Each listing tried again to count that relation's distinct rows, which did not fit the heap.

**Fix.** Linking asks only for the schemas of the data sets that it names. A count that ran out of memory is not tried again for ten minutes, so the listing shows an upper bound meanwhile.

**Test.** `ProgramLinkerTest`.
