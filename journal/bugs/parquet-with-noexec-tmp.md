# Parquet crashed where the temporary folder is `noexec`

**How it showed.** Found by an independent review of 7143d708. The command crashed, and nodes dropped their connections.

**Cause.** Snappy and Zstandard unpack native libraries there, and nothing caught the `LinkageError`.

**Fix.** `NativeCodec` tries the folder first, and otherwise uses the user's cache. If neither will do, the error names `TMPDIR`.

**Test.** `CommandFilesTest.parquetNeedsNoProgramToRunFromTheTemporaryFolder`.
