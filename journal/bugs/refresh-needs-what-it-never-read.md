# A refresh needed what its program never read

**Found by** a tester of the fixes of refresh.

**How it showed.** A refresh skipped a saved relation for good once a data set that its query named, or a relation that only an unchosen output reads, was dropped. 0.2.0 refreshed it.

**Cause.** A refresh [links its program again](refresh-keeps-old-links.md), as a fresh run does, and that resolved every name.

**Fix.** A name that is now found nowhere keeps its former links, and a dropped data set counts as empty. The refresh then binds only the inputs on which an output or a check depends,
and is skipped only if one of those has gone. Keeping the former links of every unread name was simpler, but they can clash with new types in the relations that are read.

**Test.** `test_what_a_program_names_but_does_not_read_may_be_dropped` in `test_refresh_inputs.py`.
