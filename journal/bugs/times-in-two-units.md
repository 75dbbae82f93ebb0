# Parquet times of different units loaded as unlike numbers

**How it showed.** Found by an independent review of 7143d708. One moment became two numbers.

**Cause.** A time is read as the integer that is stored.

**Fix.** An input's files must have one unit. Converting to one unit would change the numbers that programs already compare with, and those that data sets hold. A relation's schema
records the units, in backups too, so separate directives, appends and the shares of `--on-each-node` are also compared.

An earlier release recorded no unit, so such a relation at first took that of its next append, whatever it was. The values themselves tell: units differ a thousandfold, and all dates from 1975 to 2100 are within a factor of 30.
`UnrecordedTimeUnits` refuses an append whose median is over 32 times that of the stored column, or under a 32nd. Refusing every such append would have ended the daily appends of all these relations.
Durations can mislead it either way, if their typical length changes as much. A sound append is then loaded as plain integers.

A tester found that durations still mixed, since only Arrow's schema in the footer has their unit. That is now read for plain columns, though not for durations in lists or structures.

A tester of d16884d6 found that `accrete query` still mixed the units of two `--from` files, since it encoded each by itself. It now compares them as a load does.

**Test.** `ParquetTypesTest.durationsMustHaveOneUnit` and `ParquetTypesTest.timesMustHaveOneUnit`, `test_times_of_separate_files_must_have_one_unit` and `test_times_must_fit_a_column_that_has_no_recorded_unit`.
