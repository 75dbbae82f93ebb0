# A comma in a column's name shifted the columns of a download

**Found by** a tester of abf34d95.

**How it showed.** A frame with the columns `id`, `mass, Msun` and `z` was downloaded from the console. pandas read z's values under ` Msun`.

**Cause.** Only values were quoted, and checked for formulas.

**Fix.** A name with anything but letters, digits and underscores is written as a symbol is.

**Test.** `test_a_download_keeps_odd_names_of_columns`.
