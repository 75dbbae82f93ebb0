# A partition key `z` got the values of the column `Z`

**How it showed.** Found by an independent review of 7143d708. Redshifts were loaded as metallicities. The folder `snapshot=1.0` was also refused as a number.

**Cause.** The file's columns were searched loosely before the folders were searched at all, and the first file decided for every other. Folders had a parser of their own.

**Fix.** Each file's columns and folders are searched as one list, with exact names first. A folder's value is parsed as a field of text is.

**Cost.** Each partitioned file's footer is read once more.

**Test.** `ParquetTypesTest.aFoldersExactNameComesBeforeALookalike` and `eachFileKeepsItsOwnColumns`.
