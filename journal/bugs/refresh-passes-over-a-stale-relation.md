# A refresh said that nothing needed refreshing, and left a relation stale

**Found by** an independent review of 7143d708.

**How it showed.** The only change lay behind a stale input in another data set. The command exited with 0.

**Cause.** `RefreshManager` had a test of its own for new inputs, and passed over a recipe that failed it without listing it.

**Fix.** That test is gone. Every relation that is stale in the snapshot counts as skipped until it has been derived from current inputs.

**Cost.** `refresh` now also exits with 1 for a result whose raw rows were dropped, as the manual has always said.

**Test.** `test_an_input_that_is_stale_elsewhere_is_not_read` in Python's `test_refresh_inputs.py`.
