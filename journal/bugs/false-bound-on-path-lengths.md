# A test on a path's length was dropped

**How it showed.** With `cost(y, c - 1 + w)` over `unsigned` weights, `c <= 50` let 109 and 208 through.

**Cause.** The longest step of a shortest path was found by evaluating the head with 0 for the old value. `0 - 1` does not
fit the type, so its interval was empty, the step counted as nothing, and `Normalize` dropped each test that the false bound
implied.

**Fix.** The step is the exact sum of the other terms of the head's `LinearForm`, with no regard to the type. It costs
nothing.

**Test.** `cheap` in `CornersTest`, and `DerivedBoundsTest`, which holds every value of random programs and of random sums
along paths to its bounds.
