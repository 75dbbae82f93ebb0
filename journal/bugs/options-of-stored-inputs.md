# A misspelt option of a stored input was ignored

**Found by** a tester of `5ef20a8a`, on real processes.

**How it showed.** `.input edge(data_set="old")` read the query's own data set. `columns="y:x"` beside `dataset` changed nothing.

**Cause.** [The earlier fix](unknown-input-option.md) was in the readers of files, which a query of stored rows never calls.

**Fix.** The compiler checks the names too, from the same list. It refuses `columns` beside `dataset`, unless a `filename` shows that a file is meant. A program with such an option must now be corrected before it runs.

**Test.** `refused/declarations.dl`.
