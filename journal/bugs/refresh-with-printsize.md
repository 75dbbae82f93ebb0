# A refresh of a program with `.printsize` reported failure after saving

**Found by** an independent review of 7143d708.

**How it showed.** `refresh` and `status` failed with "failed to answer".

**Cause.** `ResultCache` expected a size for each `.printsize` of the text, but a refresh counts only what it saves.

**Fix.** A status lists the sizes that the query has.

**Test.** `test_a_refresh_reports_only_what_it_saves` in Python's `test_refresh_inputs.py`.
