# A refresh mixed new rows with a stale input, and reported success

**Found by** an independent review of 7143d708.

**How it showed.** `q` read `e`, and also `p`, which was saved from `e` in another data set. After an append, `q` was refreshed to rows that neither the old data nor the new gives.

**Cause.** The refresh refused only the inputs that a query is refused, and a query may read what is stale because of another data set.

**Fix.** A refresh records with its snapshot what `Staleness` says of every relation in it, and reads no outdated one. An input whose own inputs were only dropped is still read, since nothing
could ever renew it, but the result is then reported as stale. A refresh that 0.2.0 left running has no such record, and begins again.

**Test.** `test_an_input_that_is_stale_elsewhere_is_not_read` in Python's `test_refresh_inputs.py`.
