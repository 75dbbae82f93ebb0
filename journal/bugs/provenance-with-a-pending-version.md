# A refresh's query named a version that never existed

**Found by** an independent review of 7143d708.

**How it showed.** The provenance of a refresh's second query gave its input a version above 2^62. `why` refused that query too.

**Cause.** The commit gave real versions to the recipes, but not to the submissions.

**Fix.** It renumbers both. Until then, and for good if the refresh fails, the version is shown as unknown.

**Test.** `test_a_later_step_names_the_version_that_was_saved` in Python's `test_refresh_inputs.py`.
