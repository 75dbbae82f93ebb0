# Where sets surprise: sums over joins, and questions

## A sum over several atoms

**Problem.** `sum m : { star(_, h, m), big(h) }` gave 10 for three stars of mass 10, as Soufflé does, while the same sum over `star` alone gave 30.
There was a warning, but the answer was wrong for nearly everyone. Named columns made it worse, since each column that is left out is a `_`.

| option | verdict |
| --- | --- |
| Count every row, always | A program that relied on Soufflé's meaning would get another total in silence. |
| Refuse every `_` | Named columns could not be used in such a sum at all. |
| Count every row, and refuse a positional `_` | Chosen. Soufflé has no named columns, so only the positional form has two readings. |

A `_` stays legal where the two readings agree: in a merged column, and in a relation that cannot have two rows. The evaluators lost their
special case, and `AmbiguousSums` is a check by itself. The random programs name their wildcards after drawing them, so no seed draws another program.

## A question that leaves columns out

**Problem.** `?- halo(mass: m).` is a set of masses. Someone who knows SQL takes its median, which is not that of the haloes.

Only the last of these options was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Warn whenever a column is left out | `?- halo(id: h, mass: m).` would warn too, and nobody would read the warning. |
| Count the matches in a hidden aggregate | A count is of distinct matches, so it reads and shuffles every column, and a lookup would need an index of them all. |
| Keep the least and greatest hidden id for each row | Two more stores as large as the answer, and no semi-joins. |
| Compare the profile's derived rows with the answer's | An index of some columns has already merged rows, an inlined helper adds rows, and a rewind counts rows twice. |
| Use the count where it is exact, and keys otherwise | Chosen. It adds no stage and changes no plan. |

The count is exact for one stored atom with no condition, where it is the table's size, and for one that a stage scanned directly with no rewind (`ScanCounts`).
Otherwise `FunctionalDependencies` asks whether the columns shown fix all the others, and the note says "may have" if that cannot be shown.

On 4 million rows and two nodes of a busy machine, `?- halo(mass: m), m > 5.` took 0.22, 0.30, 0.23 and 0.20 s with its note. The same as a rule, which gets
no note, took 0.23, 0.24, 0.20 and 0.21 s in turns with it.

**A wrong guess.** We took a small table's sample to hold every row, which would have proved its keys. A part samples one row in 16, so only rows that come
with the query are checked that way. A stored relation's key is estimated from its sketches.

**What it misses.** In a join or a lookup, a column was taken for a key although up to about a fifth of its values may repeat, so [the note now names it](../bugs/unseen-relatives.md).
A question that reads an index says "may have" even where nothing was merged.

## Other silent changes

Integer arithmetic that drops a fraction now gets a warning where the fraction was plainly wanted: `n ^ (1 / 3)`, `10 ^ -3` and `log10(a / b)`.
Shifts that drop bits, floats that round or reach infinity, and the rounding in a `range` of floats were left, as they are what C does.
