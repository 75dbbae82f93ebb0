# Ordinary files, and a simulation's fields

**Problem.** The readers refused what numpy, pandas, Fortran and spreadsheets write by default, most of Galacticus's tree files, SWIFT's joined files, and Parquet with nulls, lists or decimals.
Every refusal had been there to prevent a silent change of value, so each kind needed a rule that admits the ordinary file and still refuses the doubtful one.

## What is admitted

| kind | the rule | what was set aside |
| --- | --- | --- |
| Integers written as floats | Whole, below 2^53, and with digits down to the units. | Accepting any whole value: `%g` writes 1234567 as `1.23457e+06`, which is whole and wrong. In binary files the limit follows the float's own precision. |
| A header elsewhere than first | It must have every wanted name. A comment counts only above a line with a number, and a title fills only its first cell. | Guessing a header from types. Only `inspect` guesses, and a person reads its output. |
| Comments | Only where the text could not be a symbol. | Cutting every line at `#`, which would change symbols that load today. |
| Missing values | Under `nan`, in every type. | Dropping rows in each reader: `@row` must still count them, so they are marked in an extra column. |
| Virtual datasets, references | One mechanism, `Hdf5View`. Other files open through the input's opener, and join its fingerprint. | Fill values. HDF5 gives zeros for a missing source file, which is the very error to catch. |
| Edge lists | `default` applies only if the file is exactly one column short. | Applying it whenever the name is absent: a header `from,to,cost` would lose its weights. |
| Fractional weights | Ignored if the program's rules never read the column (`ColumnUse`), and only when nothing is stored. | An option in the library's directive. A program that includes `components` and reads weights would have got 1 for each. |

Still refused, with the cause named: strided or nested virtual datasets, lists of lists, decimal commas, and fractional weights in a stored `edge`.

A second reading found files that these rules misread in silence, and the rules were narrowed for each:

- Edges in Parquet folders named `from=7` have files of two columns, so `default` replaced every weight by 1.
- Visual C's `1.#INF` was the number 1 and a comment. The row `#5,True` was a comment, since only digits counted as numeric.
- The last comment with the wanted names was the header, so `# mass is in Msun` above four columns made the first one the mass.
- pandas writes a row of missing values as commas alone. Skipping it as a spreadsheet's empty row shifted every later `@row`.
- The header `t F` above floats was a row of booleans.
- `nan=-1` replaced an expansion factor before it became a redshift, which gave -2.
- `inspect` declared astropy's masks, and a declared mask hides nothing. It also took a trailing comment for more fields, or for part of a symbol.

A lone remark such as `# mass has solar units` has a word for each of four columns. A list of small English words caught only some such remarks, and refused columns named `by` or `in`.
The rule now uses the file's structure. Above rows with commas, a header has commas too, or the declaration names all its words. Anything else is refused as ambiguous, also `# id mass x y` when only `mass` is wanted.
Above rows with blanks, the remark has exactly the form of numpy's default header. Refusing that would refuse the commonest file, so the manual states the rule.

## Floats in text

A million rows of three values in numpy's `%.18e`, on one core of a busy machine. Six timings each, old and new in turns.

| parser | ns for a float | ns for an integer written so |
| --- | --- | --- |
| a regular expression and `Double.parseDouble` (`d8849938`) | 1,640 to 2,000 | refused |
| FastDoubleParser 2.0.1, with `BigDecimal` for integers | 360 to 430 | 700 to 830 |
| our digits, then `NearestFloat` | 85 to 120 | 93 to 136 |

We expected the library to take about 30 ns. Our guess, not traced, is that it falls back to the JDK for values that lie very close to a float, as all of numpy's do.
The digits were being read already, so what remained was one product in double-double arithmetic, with the JDK deciding near ties.

## Columns at a time

Decoding HDF5's IEEE floats by their bits, and not by the general formula, gained nothing by itself: the readers made several calls for each value. They now copy stretches of a column (`BlockBuilder.add`).
Text that has unread fields, or blanks between them, now takes the single pass too (`PlainRows`). These are nanoseconds of one thread for each of 2 million rows of two integers and a float of 17 digits, three timings each, on a busy machine.

| | `d8849938` | now | DuckDB |
| --- | --- | --- | --- |
| reading CSV | 1,560 to 1,630 | 118 to 144 | 250 to 361 |
| the same, among 11 columns | 1,620 to 1,750 | 245 to 336 | 561 to 664 |
| reading Parquet | 79 to 92 | 36 to 45 | 29 to 49 |
| reading HDF5 | 98 to 107 | 74 to 79 | |
| writing Parquet | 119 to 148 | 105 to 122 | 46 to 56 |
| writing text | 258 to 278 | 272 to 313 | 453 to 491 |

A file this small is cut into 192 splits, each of which opens the HDF5 file again, and that is probably what remains there. We write Parquet with Zstandard, and DuckDB with Snappy.
Printing floats without `BigDecimal` gained nothing on these values, which have no exponent.

## Fields

One wide relation for each table was the first idea. A NaN in any field would then drop the halo from all, and a run whose first snapshots have no groups could not say what the columns are.
So each dataset is a relation under the file's own name.

Groups were first to have ids of their own, made as halo ids are. Then `catalogue(h, ...), Group_M_Crit200(h, m)` would join a subhalo with an unrelated group, and say nothing. Keyed by its host, a group joins
only with its central subhalo.

The data set records the patterns, so an append repeats them. Inferring them from the relations' names would have mistaken a user's own `SubhaloMass` for a field.
The age that `header` computes for the GADGET-4 run agrees to ten digits with the one that SWIFT wrote for the same cosmology.
