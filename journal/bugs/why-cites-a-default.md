# `why` cited a weight that the file did not have

**Found by** a tester of 5ef20a8a.

**How it showed.** After `query components -F` on the row `1 2 5`, `why` cited `edge(1, 2, 1)` as input, and said that `edge(1, 2, 5)` does not hold.

**Cause.** The command puts the default in place of a last column that no rule reads, so that `components` takes fractional weights. `why` knows only the rows that the query was given.

**Fix.** `query` now keeps the file's values if they fit the column. If they do not, `UnkeptColumns` recognises the input: it came with the query, no rule reads its last column, and that column holds only the program's default.
The value is then shown as `_`, and a question about such a row is refused with the reason. We first did only the latter, and a tester of abf34d95 pointed out that the query's provenance has the same rows.

Keeping them for every file made a query of 600,000 edges too large, as another tester found. They are now kept only up to the 4,000 values that a query remembers.

**Cost.** Such small files are read twice, and rows with fractions still have the default in the provenance. Facts whose weights really are all 1 are treated alike. A `default` that only `--read` gives no longer lets an unread column hold values of another type.

**Test.** `test_a_weight_that_the_query_did_not_keep_is_not_cited` and `test_weights_that_no_rule_reads_do_not_make_a_query_too_large`.
