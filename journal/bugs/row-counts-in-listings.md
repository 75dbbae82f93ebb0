# `views` counted every copy of a row, and `load` gave a bound for a known count

**How it showed.** `views` listed 32,640 rows for an index of 1,360, and two indexes under one description. After the same eight rows were appended again, `load` printed "at most 8" where `datasets` printed 8.

**Cause.** `views` added up the parts of an index that every partition has a copy of. `load` does not count distinct rows, and printed the bound that it had.

**Fix.** `views` gives the rows of one copy, and says that the index is in every partition. Where rows were not counted, the table says only what is known exactly: "16 loaded, 8 of them again".

**Test.** `CachedTablesTest.aCopiedIndexIsListedWithTheRowsOfOneCopy` and `TextReportsTest`.
