# Parquet times of different units loaded as unlike numbers

**How it showed.** Found by an independent review of 7143d708. One moment became two numbers.

**Cause.** A time is read as the integer that is stored.

**Fix.** An input's files must have one unit. Converting to one unit would change the numbers that programs already compare with, and those that data sets hold. A relation's schema
records the units, in backups too, so separate directives, appends and the shares of `--on-each-node` are also compared. Nothing says which unit an earlier release loaded, so such a relation takes that of its next append.

A tester found that durations still mixed, since only Arrow's schema in the footer has their unit. That is now read for plain columns, though not for durations in lists or structures.

**Test.** `ParquetTypesTest.durationsMustHaveOneUnit` and `ParquetTypesTest.timesMustHaveOneUnit`, and `test_times_of_separate_files_must_have_one_unit`.
