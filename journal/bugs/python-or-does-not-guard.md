# `or` in a filter did not guard a division

**Found by** an independent review of 7143d708.

**How it showed.** `where="gas == 0 or stars / gas > 1"` failed with a division by zero.

**Cause.** Each alternative of a rule is evaluated for every row.

**Fix.** An alternative that calculates also demands that the earlier ones do not hold. A negation is pushed down to the comparisons, so that
`not (a and b)` is guarded in the same way. The guard is an `if`, since negated conjunctions would be multiplied out.

**Cost.** The earlier tests are evaluated again for each such alternative.

**Test.** `test_a_filter_stops_where_python_does`.
