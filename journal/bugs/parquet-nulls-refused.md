# Some nulls of Parquet were refused despite `nan`

**How it showed.** Found by an independent review of 7143d708. A null partition, a part whose strings were all null, and a part with no rows each failed a load.

**Cause.** Folders ignored `nan`, and Parquet's null type was taken for an integer.

**Fix.** All are missing values, and a part with no rows may have any columns.

**Test.** `ParquetTypesTest.aNullFolderIsAMissingValue`, `aPartWithNoRowsMayHaveAnyColumns` and `RandomTablesTest`.
