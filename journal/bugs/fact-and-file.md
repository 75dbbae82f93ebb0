# `run` and `query` disagreed about a relation with both a file and a `--fact`

Found by the tester of the clients.

**How it showed.** With `-F facts --fact 'source(2)'` and a file `source.facts`, `run` used source 2 alone. `query` and `preview` used both.

**Cause.** `run` loads its files into a data set, whose relation the facts then replace. The others send files and facts with
the query, and the cluster unites them.

**Fix.** No command opens the file of a relation that has a `--fact`. To name a file for such a relation with `--from` is an error.

**Cost.** A command line that relied on the union gives another answer. Put those facts in the file.

**Test.** `AnalystTest.aFactTakesThePlaceOfAFileInQueryAsInRun`.
