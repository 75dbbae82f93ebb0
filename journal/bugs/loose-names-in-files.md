# Names of columns and files were matched too loosely

**How it showed.** Found by the tester of the clients. A relation with `z` and `Z` got both from a file that has only `Z`. `@name[1]` of
`snap_099.hdf5` was 5. `{a,b}/{x,y}` loaded three files if `b/y` was missing.

**Cause.** Each column's name was matched alone, the ending's digit counted as a number, and each step's braces were checked alone.

**Fix.** All three are errors. In text, HDF5 and Parquet, two spellings of one name may not find one column.

**Test.** `namesThatDifferInCaseDoNotShareAColumn` in `TextInputTest` and `ParquetTest`,
`TextInputTest.everyNameThatSeveralBracesSpellOutMustHaveAFile`, `ComputedColumnsTest.theEndingIsNotANumberInTheName` and
`namesThatDifferInCaseDoNotShareADataset`.
