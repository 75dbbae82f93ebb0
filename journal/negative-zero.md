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

**Tests.** `operators.txt`, `zeros` in `corners.dl`, and `SilentChangesTest`.
