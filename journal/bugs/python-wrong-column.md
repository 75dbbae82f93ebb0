# Python gave `z` the values of `Z`

**How it showed.** Of two columns whose names differ in case, both took the later one's values. An append with the two swapped was
accepted.

**Cause.** Columns were keyed by their folded names, in the client and in `DatasetManager.checkSchema`.

**Fix.** An exact match comes first, and what is ambiguous is refused.

**Test.** `test_names_that_differ_only_in_case_are_different_columns`.
