# Questions from Python with no Datalog

Analysts wanted some rows with a filter, or a main branch with M200c on it. Both needed rules, and the obvious question,
`?- halo(mass: m).`, merges haloes of equal mass.

Times are of consecutive runs, in seconds, on two local nodes that shared three cores with the client, at a load of 50 to 130 on 32 cores.
So they are upper bounds.

## The client writes a program

| choice | why, and what was passed over |
| --- | --- |
| The answer has all of the relation's columns, and the client hides some. | No two rows can merge, and `limit` counts real rows. Counting the repeats in the cluster would send less, but a limit would then count groups. That was not built. |
| A filter is parsed with `ast`, and translated. | Pasting it into a rule would let text become rules, and `id / 2` would truncate. Symbols travel as parameters, and lists as facts. |
| A comparison between types splits each side into a float and a small rest. | The first version converted the integer, so `id > 1e18` missed 64 ids. Refusing such comparisons would also have refused `particles > 1e3`. |
| Arithmetic that would round an integer fails, by an `.error` rule under the conditions to its left. | Python rounds there in silence, but `id - 1e18` is then wrong. The rule costs another scan. `log`, `sqrt` and `exp` are inexact anyway, and are not checked. |
| A field is a left join, with a flag where it is missing. | An inner join would silently drop the haloes whose value was NaN in the files. Joining in the client would prevent streaming. |
| An undeclared fact is declared in the program's text, after `check` has named it. | Only the compiler knows what includes and data sets declare. A new field in the submission would have had to go into recipes and provenance too. It costs a round trip for each such fact. |

| question | 1,360 haloes | 6.1 million haloes |
| --- | --- | --- |
| filter one snapshot | 0.35, 0.12, 0.10 | 0.50, 0.38, 1.98 |
| the ten heaviest, with a field | 0.23, 0.18, 0.16 | 2.3, 2.0, 1.6 |
| every row, with two fields | 0.23, 0.16, 0.14 | 8.4, 6.2, 6.0 |
| one main branch, with two fields | 0.39, 0.15, 0.16 | 2.7 (it builds indexes), 0.23, 0.21 |
| one tree, with two fields | 0.27, 0.12, 0.11 | 0.20, 0.13, 0.09 |
| all main branches (2.9 million rows in the large case) | 0.24, 0.11 | 20, 17 |
| join an undeclared frame of 10 or 500,000 rows | 0.15, 0.17, 0.12 | 0.70, 0.64, 0.43 |

## Batches and Arrow

One reader with eight batches of read-ahead serves arrays, batches and Arrow. It withholds the last batch until the digest is right, so a consumer never sees a clean end of wrong rows.

pyarrow makes the capsules. Filling Arrow's C structures with `ctypes` would spare polars's users that dependency, but their release callbacks would be Python
functions, which consumers call while an exception is being raised or the interpreter is ending. That was not built.

| reading three columns | 177,000 rows | 20 million rows |
| --- | --- | --- |
| `array()` | 0.04, 0.02, 0.04 | 3.5, 2.0, 1.7 |
| `batches()` | 0.02, 0.02, 0.02 | 1.7, 1.9, 2.3 |
| pyarrow | 0.04, 0.03, 0.02 | 2.3, 2.2, 2.2 |
| polars | 0.03, 0.06, 0.02 | 2.3, 2.4, 2.4 |
| a sum in DuckDB | 0.11, 0.03, 0.03 | 2.1, 2.1, 2.2 |

The client's own CPU time is nearly all of that. Each change below was measured alone, in CPU time for a page of 65,536 rows.

| change | before | after |
| --- | --- | --- |
| Read packed integers through one strided view. | 1.8 ms | 0.8 ms |
| Hash each distinct symbol of a page once (four distinct). | 135 ms | 7 ms |
| Compute the digest in place. Taken back. | 1.7 ms | 1.9 ms |

Decoding symbols still takes 38 ms a page, in a Python loop.

`Rows` was iterable at first. `pandas.DataFrame(rows)` then made a frame of one column that could not be printed, so it is not iterable now, and pandas refuses it.
