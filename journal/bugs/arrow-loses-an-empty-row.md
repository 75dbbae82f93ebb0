# A true relation with no columns was empty in Arrow

**Found by** an independent review of 7143d708.

**Cause.** pyarrow takes a batch's length from its columns.

**Fix.** Such a batch is made from an array of empty structures, which has a length.

**Test.** `test_a_true_relation_with_no_columns_has_a_row`.
