# The console ran a query on an earlier query's facts

**Found by** an independent review of 7143d708.

**How it showed.** After **Query it**, a count of `edge` was 1 for 1,998,685, since a fact of the last query replaced the relation.

**Cause.** **Query it** and the library changed only a part of the draft. And only edits of the rules counted as typing, so
**Edit a copy** discarded typed facts without asking.

**Fix.** Both drop the facts, the chosen outputs and the choice of a data set for each relation. Each asks first if that would discard
anything typed. It costs typing a fact again that was meant for the next program.

**Tests.** The three tests of facts in `test_console_results.py`.
