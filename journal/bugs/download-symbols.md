# The console's downloads changed symbols

Found by the tester of the clients.

**How it showed.** A row whose first symbol began with `#` was dropped when the file was read back as `csv`. Two symbols that differed
only in bytes that are not UTF-8 became one, in a download and in any page in JSON.

**Cause.** The console quoted only symbols with commas, quotes or line ends. Pages in JSON were built from decoded strings,
which [the fix of text pages](text-page-symbols.md) had left as they were.

**Fix.** The console quotes every symbol, as the command does. In JSON, a byte that is not UTF-8 is a lone surrogate, as in
Python's `surrogateescape`, and the console writes it as that byte.

**Cost.** A strict parser of JSON may refuse a page that has such a symbol. The formats `text` and `block` have the bytes themselves.

**Test.** `test_a_download_reads_back` in the Python tests.
