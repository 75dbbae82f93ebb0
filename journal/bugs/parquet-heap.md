# Reading Parquet ended nodes, and called sound backups damaged

**How it showed.** Restoring ten rows of 1,000 columns ended three nodes in turn. A backup of 20 KB symbols, and a file of 40
columns in pages of 8 MB, were called damaged.

**Cause.** The library's readers work ahead on each column, in batches of many rows whatever their size. A task reserved none of
that. `ReaderGuard` blamed every failure on the file, even a lack of heap.

**Fix.** `ParquetColumn` holds one page and one dictionary, and decodes the next only when it is needed. A task reads the pages'
headers first and reserves what they need, or is refused with advice to raise `--memory`. The costs: decoding no longer overlaps
with copying, the reader uses classes that are internal to the library's pinned version, and a footer may take a 24th of the heap
and not an eighth.

**Test.** `BackupTest.manyColumnsAndLongSymbolsAreRestoredOnASmallNode`, `ParquetTest.aSplitSaysWhatThePagesOfAllItsColumnsNeed`
and `aLackOfHeapIsNotCalledDamage`.
`PrefixedStringsTest` covers the one encoding whose pages can decode to any size, and whose strings are therefore made one by one.
