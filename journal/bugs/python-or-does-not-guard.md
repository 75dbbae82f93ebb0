# `or` in a filter did not guard a division

**Found by** an independent review of 7143d708.

**How it showed.** `where="gas == 0 or stars / gas > 1"` failed with a division by zero.

**Cause.** Each alternative of a rule is evaluated for every row.

**Fix.** Alternatives that have a division, a power, a product of columns, a root or a logarithm become the test of one `if`, which is read from the left.

**A fix that failed.** At first each alternative that calculated repeated the negation of all earlier ones. A tester showed that twelve
alternatives with lists were then refused, that fifty without ran out of heap, and that a negated conjunction lost its own guard.

**Cost.** Such a test uses no index. Sums, and products with a constant, are left as they were, so their overflow is not guarded.

**Test.** `test_a_filter_stops_where_python_does`.
