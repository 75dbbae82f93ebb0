# `why` failed on a query of two data sets

**Found by** a tester, after the first fixes to 7143d708. That commit has it too.

**How it showed.** For any program with a plain `.input`, `why` said that "another `.input` names a data set".

**Cause.** The linker redirects such an input with a directive in a section of its own. The query of `why` had both in one file, which the checker refuses.

**Fix.** `RewrittenProgram` leaves out the directives that a redirection has replaced.

**Test.** `test_why_explains_a_plain_input_among_two_data_sets` in Python's `test_refresh_inputs.py`.
