# A variable that `=` binds was taken for a witness

**How it showed.** In `a = min s : { size(x, s) }, z = x + 1, b = min p : { price(z, p) }` the second `min` ran over all
items. A `sum x` beside a witness `x` was taken for a group, and `sum x : { e(y), z = x, y < z }` was refused.

**Cause.** What a body binds was worked out once, before any witness was known. A summed variable counted as local if it
stood on one side of any `=`.

**Fix.** Each aggregate sees as bound whatever follows from the other aggregates' witnesses, in any order. A summed variable
is local only if the body can really bind it (`BindableNames`). A repeated body no longer binds its own aggregate's group, so
circular rules are refused as unbound.

**Test.** `next`, `reordered`, `summed` and `aliased` in `CornersTest`; `refused/unbound.dl`; `AggregatesAgreeTest`.
