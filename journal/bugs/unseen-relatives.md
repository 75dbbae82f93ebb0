# Relatives of the silent misreadings

**Status: fixed.** Once the known cases of [files](../decisions/files-as-saved.md), [catalogues](../decisions/catalogue-assumptions.md) and [questions](../decisions/sums-and-merged-rows.md) were mended,
about 130 variations of them were tried with the command. The first three rows below were found that way. The others were known gaps. Each exited with 0.

| case | what happened | now |
| --- | --- | --- |
| astropy's ECSV with a `mass.mask` column | The value under the mask was read | As in HDF5 and Parquet: NaN, or an error |
| `#descendant(0) id(1)`, as Rockstar and AHF number their names, or `# descendant id mass[Msun]` | The check of the order did not know the names, and two columns were swapped | Numbers, units and a label such as `Columns:` are ignored in that check |
| Two files with byte order marks, joined with `cat` | The second mark became part of a symbol, which then matched nothing | An error, and such a line is not written either |
| `stellar` or `velocity` with other ids than the catalogue's | A halo counted as having no stars or no velocity | An error |
| Two velocities for one halo | The higher counted | An error, wherever `velocity` is read |
| A join over an id of which a few values repeat | Rows were merged with no note | A note names the id |
| A consistent-trees file that is cut before its count of trees | No rows | An error |
| Symbols padded with NULs by a torn write, or UTF-16 with no mark that begins with letters that are not Latin | The NULs became symbols, or parts of them | An error, and such symbols are not written as text |
| `mass.mask` as an HDF5 dataset of its own, or as a column that Python is given | The value under the mask was read | As for other masks |
| `-q` | It hid the notes on stale inputs, bridged gaps and merged rows | They are printed as warnings are |

## Choices

Only the chosen designs were built, and none was timed.

**Unknown ids.** Refusing every unknown id would refuse one tree file beside the whole simulation's `stellar`, which is sound. Refusing only when no id matches would miss
ids that are numbers within a snapshot, since those match the haloes of snapshot 0. So the programs fail when both hold: the answer rests on a halo with no row, and some row has no halo.

**Estimated keys.** A sketch is good to 7%, so no threshold tells an id with one repeat from a key. Tables keep no exact count of keys, and counting them needs a shuffle.
Saying "may have merged rows" would be true, but would read the same for a lookup by id as for a list of masses. So such a question gets a shorter note that names the assumption.
That alone put a note on every lookup by id, which Python shows as a warning. But a hashed index merges the rows that agree in its columns, so one that has
as many rows as its relation proves those columns a key, at no cost. The note now stays only where no such index exists, as for the side of a join that is scanned.

**A cut header.** A list of haloes from before the first one formed is a header and nothing else, so refusing every such file would refuse sound ones. A header
is taken as cut if its last line has no end, or if it is a tree file's: it has `num_prog`, which Rockstar's lists lack, but neither the `Mpeak` nor the name of an hlist.

**NULs.** Refusing every NUL is simpler, but the manual has always said that symbols are taken byte for byte. So only the patterns of damage are refused: a run of NULs,
and one at the edge of an unquoted field, where UTF-16 has one for each line end and delimiter. The tokenizer checks as it goes. Rows of plain numbers never reach it.

## Left as they are

- A negative cycle gives no answer, so it gives no wrong one. Shifts drop bits as the language has always said, and hashes rely on that.
- UTF-16 with no mark is read as bytes if the whole file is one symbol with no line end, and begins with letters that are not Latin.
- A list of haloes has no count, so one that is cut at a line end cannot be told from a whole one.
- A `NAME.mask` whose shape does not fit `NAME`, or whose values are wider than a byte, was not taken for a mask. It is [now refused](unfit-mask-ignored.md).

## What held

`lineage` and the three `-trees` programs agreed with a separate calculation in Python on the real GADGET-4 run: whole, on every third snapshot, and with seven gaps
appended out of order. So did `lineage` and `overlap-trees` on the real SWIFT run with gaps and a snapshot that has no haloes.

**Tests.** `SavedTextTest`, `OutputTest`, `MaskedValuesTest`, `test_rows.py`, `SilentChangesTest` and `broken-assumptions.csv`.
