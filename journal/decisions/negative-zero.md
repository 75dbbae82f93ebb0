# One zero

**Problem.** Values are compared, hashed and ordered by their bits, so -0.0 was a value of its own, just below 0.0. A velocity printed
as `-0.00` failed `v >= 0`, and `round(-0.3)` had a histogram bin to itself. C, numpy and SQL all disagree, and nothing warned.

## Options

| option | verdict |
| --- | --- |
| Compare as IEEE does, and keep both zeros | Not built. Every hash, join, store and index would need a case for floats, and which zero an answer showed would depend on the schedule. |
| Normalise in each reader | Not built. There are many readers, Python writes blocks itself, and a restore must check a backup's digest on the bits that were written. |
| Normalise where values enter the engine, and where floats are computed | Chosen. |

`Values.ofFloat` adds 0.0, which changes only -0.0. Its callers are few:

| values | where |
| --- | --- |
| literals, parameters, `--fact`, `to_float` of a symbol | `Values.parseNumeric` |
| every load and restore, from any reader or client | `Gateway.putBlock` |
| rows sent with a query | `CompiledQuery` |
| arithmetic and functions | `FloatKernels`, through which NaN was already checked |
| a `mean` that underflows from below | `ExactSum` |

`range` needs nothing, because a sum is -0.0 only if both terms are. The printer still writes `-0`, since answers that
were finished before the change keep their bytes. The reference evaluator normalises by itself, in `Value.Real`.

## Tables that were stored before

They may hold -0.0, even beside 0.0 in rows that are otherwise equal, and a clustered or saved table is routed and keyed by those bits.

| option | verdict |
| --- | --- |
| Rewrite them during the upgrade | The lasting answer, but it belongs in a conversion of the table format, so that data is rewritten only once. |
| Put a rule that adds 0.0 in front of each such relation | Not built. It touches only the compiler, but a derived relation has no cached indexes, so each query would shuffle it again. |
| Normalise in scans, and plan such a table as a plain load | Chosen. The planner already expects repeats in a loaded table, and never probes one. The indexes that it builds are normalised, and cached. |

Old tables are now [converted](segments.md) by such a scan, so `Table.zerosNormalized` has gone, and only the scan of an old file normalises. The sample is still normalised,
because the planner turns a relation of one row into constants, and a query may come before the conversion. Until then, a listing counts both zeros.

**Two zeros as keys.** A relation that was saved with a `min` or `max` column may have a row for each zero as its key, with different values. A program that declares
the column in the same way merges them. One that reads it as a plain relation gets both rows. A stored table does not say which column improved, or in which direction,
so neither a scan nor a conversion can choose the row. Refusing every old table that may hold -0.0 would refuse sound ones. A query [now fails](../bugs/both-zeros-as-keys.md) if it meets such rows.

**Tests.** `operators.txt`, `zeros` in `corners.dl`, `SilentChangesTest`, and `NegativeZeroUpgradeTest`, which opens a folder that format 3's release wrote.
