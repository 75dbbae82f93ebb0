# `why` can contradict an answer of an earlier release

**Found by** a tester of the fixes of `if`. It is open, no fix has been tried, and it has no test.

**How it shows.** After an upgrade, `why` proves a row that 0.2.0 wrongly left out of the answer.

**Cause.** `why` evaluates the rules again with the present release, and does not look in the answer.
