# Python took named tuples by position

Found by the tester of the clients.

**How it showed.** `list(frame.itertuples(index=False))` swapped `halo` and `descendant`, although both names fitted the declaration.

**Cause.** The names of a tuple's fields were never looked at.

**Fix.** They name the columns, as a frame's do. Rows that do not all have the same fields are refused.

**Cost.** Named tuples of which only some names fit are now refused, as frames are. That includes pandas' tuples of a frame with a column `from`,
which it renames: pass the frame itself. With no schema, columns take the fields' names in place of `c0` and `c1`.

**Test.** `test_named_tuples_are_taken_by_name` in the Python tests.
