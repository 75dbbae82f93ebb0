# Some symbols did not read back from text

**How it showed.** Quotes stayed on under `delimiter="whitespace"`, a row that began with the comment vanished, and a first symbol
lost a leading U+FEFF.

**Cause.** The reader ignored quotes between blanks, and the writer never asked how its lines would be read.

**Fix.** The reader honours quotes. The writer fails, and names the formats that work, if a row would be read as a comment, a byte
order mark or part of a delimiter. A symbol that holds the delimiter or a line end is still written raw, as in Soufflé and as
documented.

**Test.** `OutputTest.aSymbolReadsBackOrIsNotWritten`.
