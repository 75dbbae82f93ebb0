# Some symbols did not read back from text

**How it showed.** Quotes stayed on under `delimiter="whitespace"`, a row that began with the comment vanished, and a first symbol
lost a leading U+FEFF.

**Cause.** The reader ignored quotes between blanks, and the writer never asked how its lines would be read.

**Fix.** The reader honours quotes. The writer fails, and names the formats that work, if a row would be read as a comment, a byte
order mark or part of a delimiter. A symbol that holds the delimiter or a line end was at first still written raw, as in Soufflé, so one row
could become two valid ones. That is now an error too, in files, on standard output and in the API's text pages. Parquet called every symbol a
string, and now leaves that mark off a column that is not all UTF-8.

**Test.** `OutputTest.aSymbolReadsBackOrIsNotWritten`, `anUnquotedValueNeverSplitsItsRow` and `parquetCallsAColumnAStringOnlyIfItIsUtf8`.
