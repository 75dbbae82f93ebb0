# An empty column got the default, and an HDF5 file with another layout counted as empty

**How it showed.** A tester of 4719ff91 gave `shortest-paths` rows such as `1<tab>2<tab>`, and every weight became 1. Another file of a pattern kept its datasets in a group, and its edges were left out. Neither gave a message.

**Cause.** Both readers took the absence of values for a known, harmless case: a row that ends with a delimiter, and a simulation's chunk with no rows.

**The empty column.** pandas writes a column of NaN with exactly the bytes of a stray delimiter, so the file is now refused, with the option that settles it. A header still decides by itself, and a query that never reads the column still runs.
We did not pass the fields to `nan`: with `nan="skip"`, a file that used to load would have lost every row in silence. `DoubtfulTextTest` had asserted the old reading, and that line is gone.

**The other layout.** Three rules were considered.

| a file that lacks every column is refused if | why not, or why |
| --- | --- |
| it holds any data | A chunk with no stars still holds dark matter. |
| it has the wanted names in another group | `PartType1` has the names of `PartType4`, and renamed datasets would still be dropped. |
| it holds data that is not known to be another table | Chosen. Known are a simulation's usual groups, settings, and what the full files hold beside the wanted table. |

The third rule also refuses a small snapshot that has the wanted group but none of the wanted fields. A node whose share of a load has no full file has less to compare with, and may refuse a chunk that one reader of all files accepts.

**Also.** A row with semicolons or bars was called cut short. `OtherDelimiter` now names the delimiter.

**Test.** `AbsentValuesTest`.
