# A frame with no rows could not be appended

**Found by** a tester of d16884d6.

**How it showed.** A loop of appends from Python failed with "schema mismatch" at its first empty frame, if a column held strings. If that frame came first, the relation got the wrong type.

**Cause.** A column's type was judged from its values, and none meant `number`.

**Fix.** An empty column whose own type is a string holds symbols. Older pandas says only `object`, so an append of no rows also takes the stored types. It costs nothing.
An empty column of objects or categories that begins a relation is still taken for numbers, and the next append of strings is refused. Give `schema` then.

**Tests.** `test_a_frame_with_no_rows_can_be_appended` and `test_a_column_of_no_strings_holds_symbols`. `test_a_frame_of_no_objects_can_begin_a_relation` is expected to fail.
