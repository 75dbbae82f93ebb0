# `why` derived a row that the answer lacked

**Found by** an independent review of 7143d708.

**How it showed.** A negated input also had a fact in the program, and was dropped after the query. `why` then proved a row that the dropped rows had ruled out.

**Cause.** `why` compared only what its own query read with what the first had read, and its query made do with the fact. A simulation's record of its snapshots could go in the same way.

**Fix.** A submission records the inputs that got no stored rows, and `QueryInputs` compares those too.

**Cost.** Queries of 0.2.0 lack that record. If one did without an input, `why` may ask for it to be run again.

**Test.** `test_why_does_not_make_do_without_a_dropped_input` in Python's `test_refresh_inputs.py`.
