# A refresh reported failure after one of its outputs was dropped

**Found by** an independent review of 7143d708.

**How it showed.** The other output was refreshed, but the command exited with 2 and "has no output".

**Cause.** `ResultCache` took the list of outputs from the text, and a refresh leaves a dropped one out.

**Fix.** A status lists the outputs that the answer has.

**Test.** `test_a_refresh_reports_only_what_it_saves` in Python's `test_refresh_inputs.py`.
