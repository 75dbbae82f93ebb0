# Files as people save them

**The problem.** Eight kinds of ordinary file loaded with exit code 0 and the wrong rows. A CSV with CR line ends gave none, since its header took the
whole file. A first row of numbers was taken for a header. A header in another order swapped two columns. A CSV row that began with `#` vanished.
The value under one of astropy's masks was read. `@joined_row` restarted in each of VELOCIraptor's chunks. A consistent-trees file with one of
its three trees loaded. UTF-16 was read as bytes.

**The rule.** A file that has one meaning is read. A file that has two is refused, and the message gives the option for each.
Only the chosen designs were built. The others in this table were rejected on paper.

| case | chosen | rejected |
| --- | --- | --- |
| CR | It ends a line wherever it is outside quotes | Translating the stream changes a CR inside quotes. Deciding by the first line end loses every row once a comment with LF is put before a file with CR |
| UTF-16 | The byte order mark selects the JDK's decoder, and the file is one split. With no mark it is refused | Refusing every such file, although it has only one meaning |
| numbers in the header | Refused, even with `headers=true`, unless they are pandas's `0,1,2`. `headers="skip"` overrides | Trusting `headers=true` loses a row from each piece that `split` made. Reading the line as a row invents one where the names are years |
| another order | Refused, also in a comment such as numpy writes | Going by name would silently change the answer of a Soufflé program that relies on position |
| `#` in CSV | Refused if the line could be a row and `comment` was not given | No comments after the header: the Millennium database ends its files with `#OK` |
| masks | A masked float is NaN, so `nan` applies. Other types are refused unless the mask is read too | A new option for missing values, which Parquet's nulls do not have either |
| chunks | `NAME.0` is a chunk. Other files must differ in a `@name` or attribute column | Refusing several plain files breaks one catalogue for each snapshot. Joining them in order of name shifts those |
| tree files | The count, the final line end and the last tree's `num_prog` are checked by a split that has no rows | Counting while the input is opened would read the whole file on every node. The parsing splits run on different nodes, and cannot add up their counts |

**Wrong guesses.**

- The count of trees seemed enough. It misses a cut inside the last tree, which `num_prog` shows, and a cut inside the last number, which only the
  missing line end shows. The test now cuts a file at every byte after the count.
- The remedy for a masked integer was to read the mask too, but h5py writes booleans as enumerations, which could not be read. Now they can.
- Python was expected to load masked values. Of 31 ways to pass a mask or a null, it loaded none, but three failed with another library's error.
  A probe beside them found a real shift: a dictionary of series with the same labels in different orders was paired by position. That is now refused.

**Cost.** A tree file is read twice, the second time only for the byte `#`. On three busy cores and from the page cache, a whole run over a 1 GB tree file took
3.9, 3.9 and 4.0 s, against 3.7, 4.0 and 4.2 s before. One column of 4 million rows, which takes the slower parser, took 3.4, 3.6 and 3.5 s, against 3.0, 3.5 and 3.2 s.
A file that is larger than the page cache was not timed.

**Not seen.** A text file that is cut at the end of a row or inside its last field, unless it has a count of trees. A file of symbols alone whose first row
stands where a header was expected.

**Test.** `SavedTextTest`, `MaskedValuesTest`, `ComputedColumnsTest`, and `test_rows.py` in the Python client.
